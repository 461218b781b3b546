package txn

import (
	"fmt"
	"slices"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const silentTransactionCount = 50

func TestStatementAbortsAllSilentHoldersOfItsKeysAtOnce(t *testing.T) {
	f := newFixture(t)
	var reads []*api.KeyRead
	for number := range uint64(silentTransactionCount) {
		key := fmt.Sprint("key", number)
		f.beginInSession(number+1).putRow(key, "1")
		reads = append(reads, &api.KeyRead{Key: []byte(key), ForUpdate: true})
	}
	f.advanceTime(api.LeaseTimeout)
	f.requireResult(f.begin().execute(&api.Statement{Keys: reads}), "")
}

func TestSilentWaitersAreAbortedInsteadOfGranted(t *testing.T) {
	f := newFixture(t)
	var silent []*testTransaction
	for number := range uint64(silentTransactionCount) {
		silent = append(silent, f.beginInSession(number+1))
	}
	// The waiters arrive youngest first, so their timers fire against the order of the queue.
	slices.Reverse(silent[1:])
	for _, txn := range silent {
		txn.putRow("key", "1")
	}
	read := f.requireWaiting(f.begin().readKey("key"))
	f.advanceTime(api.LeaseTimeout + service.RetryInterval)
	f.requireResult(read, "")
}
