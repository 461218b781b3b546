package feed

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/feedcheck"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Node 1 leads both partitions, so a read that is addressed to one also gets the page of the other.
func TestFeedOmitsCommitOnTwoOfFiveDisks(t *testing.T) {
	t.Parallel()
	for partitionID, key := range map[uint64][]byte{1: sim.FirstKey, 2: sim.SecondKey} {
		sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
			s.TransferLeader(2, 1)
			createFeed(s, client.FeedConfig{})
			s.GetMachine(4).CrashProcess(sim.CrashKill)
			s.GetMachine(5).CrashProcess(sim.CrashKill)
			s.SleepFor(sim.SettleDuration)
			var mirror feedcheck.Mirror
			s.RequireValue(s.Store, sim.SecondKey, "")
			requireFeedError(s, &mirror, nil)
			recordBytes := 0
			cut := s.Network.AddFilter(false, func(p *sim.Packet) bool {
				if response, _ := p.Message.(*api.Response); response != nil {
					for _, page := range response.GetChangePages().GetPages() {
						recordBytes += len(page.Records)
					}
				}
				message, _ := p.Message.(*peerpb.PeerMessage)
				return p.To == 3 && message.GetPartitionId() == partitionID && message.GetRaft() != nil
			})
			put := s.Control.StartTask(func() error { return s.Store.Put(s.NewContext(), key, []byte("paid")) })
			s.SleepFor(100 * time.Millisecond)
			read := s.Control.StartTask(func() error { return readFeedUntilNow(s, &mirror) })
			s.SleepFor(2 * time.Second)
			s.Require(recordBytes == 0, "the reader has received %d bytes of changes, expected none while only two replicas have the commit", recordBytes)
			s.Network.RemoveFilter(cut)
			s.RequireSuccess("put", s.WaitForTask("the put", put))
			s.RequireSuccess("read the feed", s.WaitForTask("the read", read))
			s.Require(mirror.TransactionCount == 1, "the feed has %d transactions, expected 1", mirror.TransactionCount)
		})
	}
}
