package e2e

import (
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/handoffdb/handoffdb/api/gateway"
)

func TestRefusedDerivationAbortsItsTransaction(t *testing.T) {
	c := startCluster(t)
	service, call := c.connectGateways()[0], c.openBatch(1)
	newCall := func(method string, age uint64) *gateway.Call {
		return &gateway.Call{Method: method, Derivation: &gateway.Derivation{StartOffsetNs: 1, AgeNs: age}}
	}
	writeRow := func() []byte {
		request := &gateway.ExecuteRequest{Token: c.beginOnGateway(service, "gina").Token, Writes: []*gateway.Write{{Key: []byte("gina"), Value: []byte("debit")}}}
		return c.executeOnGateway(service, request).Token
	}

	token := writeRow()
	call(newCall("Execute", 0), &gateway.ExecuteRequest{Token: token}, codes.InvalidArgument)
	call(&gateway.Call{Method: "Commit"}, &gateway.CommitRequest{Token: token}, codes.Aborted)

	token = writeRow()
	call(&gateway.Call{Method: "Commit"}, &gateway.CommitRequest{Token: token}, codes.OK)
	call(newCall("Commit", 0), &gateway.CommitRequest{Token: token}, codes.AlreadyExists)

	const invalidAge = 1 << 63
	commit := &gateway.CommitRequest{Token: c.beginOnGateway(service, "gina").Token, Operations: []*gateway.Operation{newCredit("zoe")}}
	call(newCall("Commit", invalidAge), commit, codes.InvalidArgument)
	call(newCall("Commit", 0), commit, codes.Aborted)
}
