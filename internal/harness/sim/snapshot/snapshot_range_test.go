package snapshot

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// leavePrepared commits a write of value to FirstKey with a timestamp from the clock of
// partition 2, which is ahead. Partition 1 does not learn the outcome until the returned
// filter is removed.
func leavePrepared(s *sim.Script, value []byte) *sim.Filter {
	advanceSecondClock(s)
	isFinish := func(request *api.Request) bool { return request.GetFinish() != nil || request.GetStatus() != nil }
	outcomes := s.Network.AddFilter(true, func(p *sim.Packet) bool {
		request, _ := p.Message.(*api.Request)
		message, _ := p.Message.(*peerpb.PeerMessage)
		return isFinish(request) || isFinish(message.GetCall().GetRequest())
	})
	s.RequireSuccess("commit", s.Store.Run(s.NewContext(), func(txn *client.Txn) error {
		if err := txn.Put(s.NewContext(), sim.FirstKey, value); err != nil {
			return err
		}
		return txn.Put(s.NewContext(), sim.SecondKey, []byte("new"))
	}))
	return outcomes
}

func TestSnapshotWaitsOnlyForPreparedWritersOfItsRange(t *testing.T) {
	t.Parallel()
	untouchedKey := []byte("b")
	// The larger value is spilled, so the prepare record does not list it.
	for _, valueBytes := range []int{1, 600 << 10} {
		t.Run(fmt.Sprintf("%d bytes", valueBytes), func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				s.PutValue(untouchedKey, "old")
				value := bytes.Repeat([]byte("v"), valueBytes)
				outcomes := leavePrepared(s, value)

				s.RequireMaxDuration("a snapshot of an untouched key", 20*time.Millisecond, func() {
					snapshot, err := s.Store.OpenSnapshot(s.NewContext(), untouchedKey, []byte("c"))
					s.RequireSuccess("open a snapshot", err)
					defer snapshot.Close()
					s.RequireValue(snapshot, untouchedKey, "old")
				})

				var snapshot *client.Snapshot
				opening := s.Control.StartTask(func() (err error) {
					snapshot, err = s.Store.OpenSnapshot(s.NewContext(), sim.FirstKey, untouchedKey)
					return err
				})
				s.SleepFor(200 * time.Millisecond)
				s.Network.RemoveFilter(outcomes)
				s.RequireSuccess("open a snapshot", s.WaitForTask("OpenSnapshot", opening))
				defer snapshot.Close()
				actual, _, err := snapshot.Get(s.NewContext(), sim.FirstKey)
				s.RequireSuccess("read the snapshot", err)
				s.Require(bytes.Equal(actual, value), "the snapshot has a value of %d bytes, expected the acknowledged one of %d", len(actual), valueBytes)
			})
		})
	}
}
