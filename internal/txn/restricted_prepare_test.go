package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

func TestRestrictedCertificateCannotProlongPrepareRecord(t *testing.T) {
	const testDuration = time.Minute
	// These tell whether the other participant refuses the transaction. See awaitsCommit.
	isWithoutLease := func(status *api.Status) bool { return status.Conflict || status.Settle && status.SessionId == 0 }
	isConflict := func(status *api.Status) bool { return status.Conflict }
	testCases := []struct {
		name                     string
		ownerTag                 api.OwnerTag
		isRefused                func(*api.Status) bool
		minDuration, maxDuration time.Duration
	}{
		{"renewed", 1, isWithoutLease, 4 * time.Second, 6 * time.Second},
		{"executing", 1, isConflict, 30 * time.Second, 33 * time.Second},
		{"unrestricted", 0, isWithoutLease, testDuration, testDuration},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture(t)
			txn := f.beginInSession(1)
			id := testCase.ownerTag.Mark(api.TransactionID(txn.header.Id))
			txn.header.Id = id[:]
			txn.prepare()
			startTime := f.Now
			for f.Partition.Prepared.Len() > 0 && f.Now-startTime < testDuration {
				f.renewFor(service.RetryInterval, 1)
				calls := f.PeerCalls
				f.PeerCalls = nil
				for _, call := range calls {
					response := &api.Response{Outcome: &api.Outcome{}, IsSubscribed: true}
					if status := call.Request.GetStatus(); status != nil && testCase.isRefused(status) {
						response = &api.Response{Outcome: api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED)}
					}
					call.Answered(response)
				}
				f.RunPending()
				// The announcement of the outcome needs no answer.
				f.PeerCalls = nil
			}
			require.GreaterOrEqual(t, f.Now-startTime, testCase.minDuration)
			require.LessOrEqual(t, f.Now-startTime, testCase.maxDuration)
		})
	}
}
