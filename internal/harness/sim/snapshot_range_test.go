package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// leavePrepared commits a write of value to firstKey with a timestamp from the clock of
// partition 2, which is ahead. Partition 1 does not learn the outcome until the returned
// filter is removed.
func (s *script) leavePrepared(value []byte) *filter {
	s.advanceSecondClock()
	isFinish := func(request *api.Request) bool { return request.GetFinish() != nil || request.GetStatus() != nil }
	outcomes := s.network.addFilter(true, func(p *packet) bool {
		request, _ := p.message.(*api.Request)
		message, _ := p.message.(*peerpb.PeerMessage)
		return isFinish(request) || isFinish(message.GetCall().GetRequest())
	})
	s.requireSuccess("commit", s.store.Run(s.newContext(), func(txn *client.Txn) error {
		if err := txn.Put(s.newContext(), firstKey, value); err != nil {
			return err
		}
		return txn.Put(s.newContext(), secondKey, []byte("new"))
	}))
	return outcomes
}

func TestSnapshotWaitsOnlyForPreparedWritersOfItsRange(t *testing.T) {
	untouchedKey := []byte("b")
	// The larger value is spilled, so the prepare record does not list it.
	for _, valueBytes := range []int{1, 600 << 10} {
		t.Run(fmt.Sprintf("%d bytes", valueBytes), func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				s.putValue(untouchedKey, "old")
				value := bytes.Repeat([]byte("v"), valueBytes)
				outcomes := s.leavePrepared(value)

				s.requireMaxDuration("a snapshot of an untouched key", 20*time.Millisecond, func() {
					snapshot, err := s.store.OpenSnapshot(s.newContext(), untouchedKey, []byte("c"))
					s.requireSuccess("open a snapshot", err)
					defer snapshot.Close()
					s.requireValue(snapshot, untouchedKey, "old")
				})

				var snapshot *client.Snapshot
				opening := s.control.startTask(func() (err error) {
					snapshot, err = s.store.OpenSnapshot(s.newContext(), firstKey, untouchedKey)
					return err
				})
				s.sleepFor(200 * time.Millisecond)
				s.network.removeFilter(outcomes)
				s.requireSuccess("open a snapshot", s.waitForTask("OpenSnapshot", opening))
				defer snapshot.Close()
				actual, _, err := snapshot.Get(s.newContext(), firstKey)
				s.requireSuccess("read the snapshot", err)
				s.require(bytes.Equal(actual, value), "the snapshot has a value of %d bytes, expected the acknowledged one of %d", len(actual), valueBytes)
			})
		})
	}
}
