package seeds

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// runVolatileHandoffSeed kills all nodes once a handoff of over 8 MiB is sealed. The next leader may have a
// checkpoint in the middle of that handoff, and must use all of its contexts or none.
func runVolatileHandoffSeed(seed uint64, trace io.Writer) sim.Result {
	const valueBytes = 200_000
	config := sim.NewScriptConfig()
	// A handoff becomes volatile only after 8 MiB without a checkpoint.
	config.FormatVersion, config.Settings.CheckpointBytes = format.LatestVersion, 9<<20
	return sim.RunScriptSeed(seed, trace, config, func(s *sim.Script) {
		s.WaitForFormatVersion(format.LatestVersion)
		// These writes move the first checkpoint towards the beginning of the handoff.
		for range s.DrawInt(0, 40) {
			s.RequireSuccess("put", s.Store.Put(s.NewContext(), sim.SecondKey, make([]byte, valueBytes)))
		}
		transactions := make([]*client.Txn, s.DrawInt(50, 80))
		for index := range transactions {
			transactions[index] = s.Store.Begin(client.WithoutRebuild(), client.WithTimeout(time.Minute))
			s.RequireSuccess("put", transactions[index].Put(s.NewContext(), fmt.Appendf(nil, "c%d", index), make([]byte, valueBytes)))
			s.RequireSuccess("flush", transactions[index].Flush(s.NewContext()))
		}
		sealed := &sim.Future{}
		takeovers := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool {
			sealed.IsDone = sealed.IsDone || message.GetTakeOver() != nil
			return message.GetTakeOver() != nil
		})
		s.StartTransfer(1, 3)
		s.RequireSuccess("seal", s.WaitForTask("the seal", sealed))
		s.SleepFor(s.DrawDuration(0, 10*time.Millisecond))
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashKill)
		}
		s.Network.RemoveFilter(takeovers)
		for _, m := range s.Machines {
			m.StartProcess()
		}
		keptCount := 0
		for _, txn := range transactions {
			err := txn.Commit(s.NewContext())
			s.Require(err == nil || errors.Is(err, client.ErrContextLost), "commit returned %v, expected success or %v", err, client.ErrContextLost)
			if err == nil {
				keptCount++
			}
		}
		s.Require(keptCount == 0 || keptCount == len(transactions), "the leader has %d of %d contexts, expected all or none", keptCount, len(transactions))
		if keptCount == 0 {
			s.Counters["volatile_handoffs_lost"]++
		} else {
			s.Counters["volatile_handoffs_replayed"]++
		}
	})
}

func TestVolatileHandoffSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runVolatileHandoffSeed, max(*sim.SeedCount/10, 2), []string{"volatile_handoffs_lost", "volatile_handoffs_replayed"})
}

var plantedVolatileHandoffBugs = []plantedBug{
	{"using a handoff without its beginning", "storage/handoff.go", []replacement{{
		"!chunk.First && len(h.chunks) == 0 {",
		"false {",
	}}},
	{"keeping the stored beginning of a volatile handoff", "storage/handoff.go", []replacement{{
		"h.deleteSavedChunks()\n\t\th.isVolatile = true",
		"h.isVolatile = true",
	}}},
}
