package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/txn/purge"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// publishSummary lists partitions 1 to lastID as resolved up to the present.
func (f *fixture) publishSummary(lastID uint64) {
	f.resources.PurgeSummary = purge.DecodeSummary(&peerpb.PurgeSummary{MaxExpiryTimestamp: f.GetWallTime(), ResolvedBefore: f.GetWallTime(), RunLengths: []uint64{1, lastID}})
	f.advanceTime(2 * service.SweepInterval)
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
			f.requireState(local.forceOutcome(), expired)
			if changesLeader {
				f.switchLeader()
			}
			f.publishSummary(1)
			f.requireState(shared.forceOutcome(), committed)
			f.publishSummary(2)
			f.requireState(shared.forceOutcome(), expired)
			if len(f.PeerCalls) > 0 {
				t.Errorf("the purge sent %v, expected no request", f.PeerCalls[0].Request)
			}
		})
	}
}

func TestPurgeKeepsCommitUntilItsTimestampIsResolved(t *testing.T) {
	f := newFixture(t)
	f.publishSummary(2)
	// The commit's timestamp is far ahead of its start time.
	txn, timestamp := f.begin(), f.GetWallTime()+int64(100*f.resources.Settings.Retention)
	txn.prepare(newPut("a", "1"))
	txn.forceOutcome()
	f.AnswerPeerCalls(&api.Response{Outcome: &api.Outcome{State: prepared, Timestamp: timestamp, Participants: []uint64{1, 2}}})
	f.advanceTime(2 * f.resources.Settings.Retention)
	for _, resolvedBefore := range []int64{f.GetWallTime(), timestamp, timestamp + 1} {
		f.requireState(txn.forceOutcome(), committed)
		f.resources.PurgeSummary = purge.DecodeSummary(&peerpb.PurgeSummary{ResolvedBefore: resolvedBefore, RunLengths: []uint64{1, 2}})
		f.advanceTime(2 * service.SweepInterval)
	}
	f.requireState(txn.forceOutcome(), expired)
}

func TestExpiryTimestampInFutureRefusesNothingElsewhere(t *testing.T) {
	f := newFixture(t)
	expiryTimestamp := f.GetWallTime() + int64(time.Hour)
	f.resources.PurgeSummary = purge.DecodeSummary(&peerpb.PurgeSummary{MaxExpiryTimestamp: expiryTimestamp})
	f.advanceTime(2 * service.SweepInterval)
	if timestamp := f.begin().prepare(newPut("a", "1")); timestamp <= expiryTimestamp {
		t.Errorf("the prepare record has timestamp %d, expected one after %d", timestamp, expiryTimestamp)
	}
}
