package txn

import (
	"fmt"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestHandoffBetweenSpillEntriesKeepsAllWrites(t *testing.T) {
	const rowCount = 6
	for proposedCount := range rowCount + 1 {
		f := newFixture(t)
		txn, value := f.begin(), strings.Repeat("v", f.resources.Settings.SpillBytes/spillEntryDivisor)
		f.requireResult(txn.readKey("a"), "")
		txn.header.Sequence++
		statement := &api.Statement{Header: txn.header}
		for index := range rowCount {
			statement.Mutations = append(statement.Mutations, newPut(fmt.Sprint(index), value))
		}
		request := &api.Request{Body: &api.Request_Statement{Statement: statement}}
		f.requireWaiting(f.submit(request))
		if len(f.Pending) != rowCount {
			t.Fatalf("%d entries are scheduled, expected %d", len(f.Pending), rowCount)
		}
		proposals := f.Pending[:proposedCount]
		f.Pending = f.Pending[proposedCount:]
		for _, propose := range proposals {
			propose()
		}
		f.switchLeader()
		f.send(request)
		f.requireState(txn.commit(), committed)
		for index := range rowCount {
			f.requireValue(fmt.Sprint(index), value)
		}
	}
}
