package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestListedReaderIsAskedForALoggedCommit(t *testing.T) {
	for _, isListedDuringCommit := range []bool{false, true} {
		f := newFixture(t)
		reader := f.begin()
		reader.readKey("a")
		listing := &api.Request{Body: &api.Request_ListTransactions{ListTransactions: &api.ListTransactions{}}}
		if !isListedDuringCommit {
			f.send(listing)
		}
		reader.header.Sequence++
		commit := f.submit(&api.Request{Body: &api.Request_Commit{Commit: &api.Commit{Header: reader.header, ReadOnly: true, AcceptsRecordRequest: true}}})
		if f.send(listing); !commit.Response.GetRecordRequired() {
			t.Fatalf("response is {%v}, expected record_required", commit.Response)
		}
		f.requireState(reader.commit(), committed)
		f.requireState(reader.forceOutcome(), committed)
	}
}
