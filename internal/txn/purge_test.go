package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/purge"
)

// publishSummary lists partitions 1 to lastID as resolved up to the present.
func (f *fixture) publishSummary(lastID uint64) {
	f.resources.PurgeSummary = purge.DecodeSummary(&api.PurgeSummary{MaxWatermark: f.GetWallTime(), ResolvedBefore: f.GetWallTime(), RunLengths: []uint64{1, lastID}})
	f.advanceTime(2 * sweepInterval)
}

func TestPurgeKeepsOnlyCommitsThatNameSilentPartition(t *testing.T) {
	for name, changesLeader := range map[string]bool{"one leader": false, "two leaders": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.publishSummary(1)
			shared, local := f.begin(), f.begin()
			shared.finishCommitted(shared.prepare(newPut("a", "1")))
			local.commit(newPut("b", "1"))
			f.advanceTime(2 * f.resources.Settings.Retention)
			f.publishSummary(1)
			f.requireState(local.settle(), expired)
			if changesLeader {
				f.switchLeader()
			}
			f.publishSummary(1)
			f.requireState(shared.settle(), committed)
			f.publishSummary(2)
			f.requireState(shared.settle(), expired)
			if len(f.peerCalls) > 0 {
				t.Errorf("the purge sent %v, expected no request", f.peerCalls[0].request)
			}
		})
	}
}

func TestNothingIsPreparedBeforeResolvedBefore(t *testing.T) {
	f := newFixture(t)
	first, firstStartTime := f.begin(), f.GetWallTime()
	timestamp := first.prepare(newPut("a", "1"))
	f.advanceTime(time.Second)
	late := f.begin()
	f.advanceTime(2 * f.resources.Settings.Retention)
	f.publishSummary(1)
	if actual := f.partition.State.ResolvedBefore; actual > firstStartTime {
		t.Fatalf("ResolvedBefore is %d, expected at most the prepared transaction's start time %d", actual, firstStartTime)
	}
	first.finishCommitted(timestamp)
	// The prepare follows the proposal of ResolvedBefore, which is not yet applied.
	f.manager.tickPurge()
	late.header.Sequence++
	call := f.submit(&api.Request{Body: &api.Request_Commit{Commit: &api.Commit{Header: late.header, Participants: []uint64{1, 2}}}})
	f.runPending()
	f.requireAbort(call, api.AbortCause_ABORT_CAUSE_TIMEOUT)
}

func TestWatermarkInFutureRefusesNothingElsewhere(t *testing.T) {
	f := newFixture(t)
	f.resources.PurgeSummary = purge.DecodeSummary(&api.PurgeSummary{MaxWatermark: f.GetWallTime() + int64(time.Hour)})
	f.advanceTime(2 * sweepInterval)
	f.begin().prepare(newPut("a", "1"))
}
