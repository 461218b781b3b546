package admission

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestWideCommitThatWaitsCostsMessagesPerParticipant(t *testing.T) {
	t.Parallel()
	const maxMessagesPerParticipant = 200
	config, keys := sim.NewConfigWithPartitions(api.MaxParticipants)
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		s.RequireSuccess("preload the routes", s.Store.Preload(s.NewContext()))
		holder := s.Store.Begin()
		_, _, err := holder.GetForUpdate(s.NewContext(), keys[len(keys)/2])
		s.RequireSuccess("lock a key", err)
		t.Log(s.LimitPeerMessages(len(keys)*maxMessagesPerParticipant, func() {
			commit := s.Control.StartTask(func() error { return s.Store.Begin().Commit(s.NewContext(), sim.NewIncrements(keys)...) })
			s.SleepFor(1800 * time.Millisecond)
			holder.Rollback()
			s.RequireSuccess("commit", s.WaitForTask("the commit", commit))
		}), "messages")
	})
}

func TestReadBlockedByWideTransactionNamesUnavailablePartition(t *testing.T) {
	t.Parallel()
	const unavailableID = 2
	config, keys := sim.NewConfigWithPartitions(40)
	sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
		s.RequireSuccess("preload the routes", s.Store.Preload(s.NewContext()))
		// The filter does not see the calls within node 2, which leads partition 2.
		s.TransferLeader(uint64(len(keys)), 3)
		outage := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			message, _ := p.Message.(*peerpb.PeerMessage)
			return request.GetPartitionId() == unavailableID || message.GetPartitionId() == unavailableID
		})
		s.CommitWithUnknownOutcome(sim.NewIncrements(keys)...)
		s.SleepFor(outageDetectionDelay)
		for _, key := range slices.Concat(keys[:1], keys[len(keys)-1:]) {
			_, _, err := s.Store.Get(s.Control.NewTimeoutContext(time.Second), key)
			s.Require(strings.Contains(fmt.Sprint(err), "partition 2 is unavailable"), "error for key %q is %q, expected it to name partition 2", key, err)
		}
		s.Network.RemoveFilter(outage)
		s.RequireValue(s.Store, keys[len(keys)-1], "")
	})
}
