package commit

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

var purgeNodeCount = flag.Int("sim.purge-nodes", 12, "nodes of the large cluster in TestPurgeCostIsFlat, with 50 partitions each")

func TestPurgeContinuesWhilePartitionIsDown(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount, config.SplitKeys, config.Settings.Retention = 6, []string{"b", "c", "d", "e", "f"}, 4*time.Second
	outcome := sim.RunScenario(*sim.FirstSeed, sim.GetTraceWriter(), func(c *sim.Cluster) {
		c.StartNodes(config)
		s := &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}
		// Partition 1 holds FirstKey, and loses its majority. Node 1 is the root of the purge's tree.
		downIDs, otherKey := []uint64{1, 2}, []byte("a2")
		var availableKeys [][]byte
		for index, key := range config.SplitKeys {
			if partition := s.LocatePartition(uint64(index + 2)).Partition; !partition.HasVoter(1) || !partition.HasVoter(2) {
				availableKeys = append(availableKeys, []byte(key))
			}
		}
		withheld := s.WithholdOutcomes(1)
		homeID, participantID := s.CommitKeys(availableKeys[0], sim.FirstKey), s.CommitKeys(otherKey, availableKeys[1])
		s.Require(homeID.HomePartitionID() != 1 && participantID.HomePartitionID() == 1, "the IDs are %s and %s, expected home 1 for the second only", homeID, participantID)
		availableID := s.CommitKeys(availableKeys...)
		for _, id := range downIDs {
			s.GetMachine(id).CrashProcess(sim.CrashPowerLoss)
		}
		s.Network.RemoveFilter(withheld)
		s.SleepFor(3 * config.Settings.Retention)
		s.RequireStatus(availableID, client.StatusExpired)
		s.RequireStatus(homeID, client.StatusCommitted)

		for _, id := range downIDs {
			s.GetMachine(id).StartProcess()
		}
		s.RequireValue(s.Store, sim.FirstKey, "1")
		s.RequireValue(s.Store, otherKey, "1")
		s.SleepFor(3 * config.Settings.Retention)
		s.RequireStatus(homeID, client.StatusExpired)
		s.RequireStatus(participantID, client.StatusExpired)
		s.WaitUntilConverged()
	})
	if outcome.Failure != nil {
		t.Fatal(outcome.Failure)
	}
}

// purgeCost is what the nodes send to each other while all outcomes expire, without pings.
type purgeCost struct{ messagesPerNode, maxNodeMessages, bytesPerNode, maxNodeBytes float64 }

// measurePurge commits two transactions per partition, each with four random participants.
func measurePurge(t *testing.T, nodeCount int) (measured purgeCost) {
	const retention, keyCount = 16 * time.Second, 4
	outcome := sim.RunScenario(*sim.FirstSeed, nil, func(c *sim.Cluster) {
		c.MaxEventCount, c.Network.Latency = math.MaxUint64, 500*time.Microsecond
		r := &sim.ScaleRun{Cluster: c, T: t, PartitionCount: nodeCount * sim.PartitionsPerNode, Retention: retention}
		r.StartFounders(nodeCount)
		r.WaitForLeaders()
		s := &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig())}
		var ids []client.TransactionID
		var workers []*sim.Future
		for range nodeCount {
			workers = append(workers, c.Control.StartTask(func() error {
				for range 2 * sim.PartitionsPerNode {
					keys := make([][]byte, keyCount)
					for index := range keys {
						keys[index] = fmt.Appendf(nil, "account/%010d/%d", c.DrawInt(0, r.PartitionCount-2), c.Random.Uint64())
					}
					id := s.CommitKeys(keys...)
					ids = append(ids, id)
				}
				return nil
			}))
		}
		for _, worker := range workers {
			c.RequireSuccess("commit", c.WaitForTask("a worker", worker))
		}
		c.SleepFor(retention / 2)
		messageCounts, byteCounts := map[uint64]float64{}, map[uint64]float64{}
		counter := c.Network.AddFilter(false, func(p *sim.Packet) bool {
			if message, isPeer := p.Message.(*peerpb.PeerMessage); isPeer && message.GetPing() == nil {
				c.Require(message.GetCall() == nil, "node %d called partition %d, expected no call between partitions", p.From, message.PartitionId)
				messageCounts[p.From]++
				byteCounts[p.From] += float64(proto.Size(message))
			}
			return false
		})
		c.SleepFor(retention)
		c.Network.RemoveFilter(counter)
		for index := 0; index < len(ids); index += nodeCount {
			s.RequireStatus(ids[index], client.StatusExpired)
		}
		for _, id := range slices.Sorted(maps.Keys(messageCounts)) {
			measured.messagesPerNode += messageCounts[id] / float64(nodeCount)
			measured.bytesPerNode += byteCounts[id] / float64(nodeCount)
			measured.maxNodeMessages, measured.maxNodeBytes = max(measured.maxNodeMessages, messageCounts[id]), max(measured.maxNodeBytes, byteCounts[id])
		}
	})
	if outcome.Failure != nil {
		t.Fatalf("%d nodes: %v", nodeCount, outcome.Failure)
	}
	t.Logf("%d partitions: %.0f messages and %.0f bytes per node, at most %.0f and %.0f", nodeCount*sim.PartitionsPerNode,
		measured.messagesPerNode, measured.bytesPerNode, measured.maxNodeMessages, measured.maxNodeBytes)
	return measured
}

func TestPurgeCostIsFlat(t *testing.T) {
	t.Parallel()
	const maxGrowth = 1.25
	small, large := measurePurge(t, 6), measurePurge(t, *purgeNodeCount)
	if large.messagesPerNode > maxGrowth*small.messagesPerNode || large.maxNodeMessages > maxGrowth*small.maxNodeMessages || large.bytesPerNode > maxGrowth*small.bytesPerNode {
		t.Errorf("the purge costs %+v, expected at most %v times %+v", large, maxGrowth, small)
	}
}

// Partition 1 has a wrong clock for a whole retention, and so a watermark in the future.
// Partition 2 has one only for a moment.
func TestWatermarkInFutureDoesNotSpread(t *testing.T) {
	t.Parallel()
	const clockError = time.Hour
	config := sim.NewScriptConfig()
	config.SplitKeys, config.Settings.Retention = []string{"b", "c"}, 4*time.Second
	outcome := sim.RunScenario(*sim.FirstSeed, sim.GetTraceWriter(), func(c *sim.Cluster) {
		c.StartNodes(config)
		s := &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}
		for id := range uint64(3) {
			s.WaitUntil("each node leads one partition", func() error {
				_, err := s.Admin.TransferLeader(s.NewContext(), id+1, id+1)
				return err
			})
		}
		s.GetMachine(1).ClockOffset, s.Control.ClockOffset = clockError, clockError
		s.CommitKeys(sim.FirstKey)
		s.Control.ClockOffset = 0
		s.SleepFor(2 * config.Settings.Retention)
		s.GetMachine(2).ClockOffset = clockError
		s.SleepFor(config.Settings.Retention / 2)
		s.GetMachine(1).ClockOffset, s.GetMachine(2).ClockOffset = 0, 0

		id := s.CommitKeys([]byte("b"), []byte("c"))
		s.SleepFor(3 * config.Settings.Retention)
		s.RequireStatus(id, client.StatusExpired)
	})
	if outcome.Failure != nil {
		t.Fatal(outcome.Failure)
	}
}
