package transport

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestReplayFilterAdmitsFirstStatementOnce(t *testing.T) {
	filter := &ReplayFilter{}
	request := &api.Request{Id: 1, Body: &api.Request_Statement{Statement: &api.Statement{Header: &api.TransactionHeader{}}}}
	for _, expected := range []bool{true, false} {
		if actual := filter.AdmitRequest(request); actual != expected {
			t.Errorf("AdmitRequest is %t, expected %t", actual, expected)
		}
	}
}
