package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

var purgeNodeCount = flag.Int("sim.purge-nodes", 12, "nodes of the large cluster in TestPurgeCostIsFlat, with 50 partitions each")

// withholdOutcomes drops the messages through which a partition learns outcomes, so that
// its transactions stay prepared while the other participants finish.
func (c *cluster) withholdOutcomes(partitionID uint64) *filter {
	return c.network.addFilter(false, func(p *packet) bool {
		switch message := p.message.(type) {
		case *api.Request:
			return message.PartitionId == partitionID && message.GetFinish() != nil
		case *peerpb.PeerMessage:
			call := message.GetCall()
			return message.PartitionId == partitionID && call != nil || call.GetCallerPartitionId() == partitionID
		}
		return false
	})
}

// runPurgeSeed is runSeed with a short retention, and with a partition that learns no
// outcomes for longer than that.
func runPurgeSeed(seed uint64, trace io.Writer) result {
	return runScenario(seed, trace, func(c *cluster) {
		r := &randomRun{injector: &injector{cluster: c}, hasShortRetention: true, stressesMembership: c.drawBool(0.15)}
		r.drawWorkload()
		config := r.drawClusterConfig()
		if len(config.splitKeys) == 0 {
			config.splitKeys = []string{string(r.operator.splitKeys[len(r.operator.splitKeys)/2])}
		}
		config.formatVersion = drawElement[uint32](r.scheduler, 0, 0, 0, 1)
		r.startNodes(config)
		r.connectClients()
		r.schedulePending(r.drawDuration(0, time.Second), func() {
			withheld := r.withholdOutcomes(uint64(r.drawInt(1, len(config.splitKeys)+1)))
			r.schedulePending(config.settings.Retention+r.drawDuration(time.Second, 6*time.Second), func() { r.network.removeFilter(withheld) })
		})
		r.runWorkloadUnderFaults()
		r.checkResults()
	})
}

func TestPurgeSeeds(t *testing.T) {
	runSeeds(t, runPurgeSeed, *seedCount/3, []string{"outcome_purges", "outcomes_kept", "resolved_commits", "completed_split", "snapshots_installed"})
}

func (s *script) commitKeys(keys ...[]byte) client.TransactionID {
	var operations []client.Operation
	for _, key := range keys {
		operations = append(operations, client.Add(key, 1))
	}
	txn := s.store.Begin()
	s.requireSuccess("commit", txn.Commit(s.newContext(), operations...))
	return txn.ID()
}

func TestPurgeContinuesWhilePartitionIsDown(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount, config.splitKeys, config.settings.Retention = 6, []string{"b", "c", "d", "e", "f"}, 4*time.Second
	outcome := runScenario(*firstSeed, getTraceWriter(), func(c *cluster) {
		c.startNodes(config)
		s := &script{c, c.control.connectClient(c.getClientConfig()), c.control.connectAdmin()}
		// Partition 1 holds firstKey, and loses its majority. Node 1 is the root of the purge's tree.
		downIDs, otherKey := []uint64{1, 2}, []byte("a2")
		var availableKeys [][]byte
		for index, key := range config.splitKeys {
			if partition := s.locatePartition(uint64(index + 2)).Partition; !partition.HasVoter(1) || !partition.HasVoter(2) {
				availableKeys = append(availableKeys, []byte(key))
			}
		}
		withheld := s.withholdOutcomes(1)
		homeID, participantID := s.commitKeys(availableKeys[0], firstKey), s.commitKeys(otherKey, availableKeys[1])
		s.require(homeID.HomePartitionID() != 1 && participantID.HomePartitionID() == 1, "the IDs are %s and %s, expected home 1 for the second only", homeID, participantID)
		availableID := s.commitKeys(availableKeys...)
		for _, id := range downIDs {
			s.getMachine(id).crashProcess(crashPowerLoss)
		}
		s.network.removeFilter(withheld)
		s.sleepFor(3 * config.settings.Retention)
		s.requireStatus(availableID, client.StatusExpired)
		s.requireStatus(homeID, client.StatusCommitted)

		for _, id := range downIDs {
			s.getMachine(id).startProcess()
		}
		s.requireValue(s.store, firstKey, "1")
		s.requireValue(s.store, otherKey, "1")
		s.sleepFor(3 * config.settings.Retention)
		s.requireStatus(homeID, client.StatusExpired)
		s.requireStatus(participantID, client.StatusExpired)
		s.waitUntilConverged()
	})
	if outcome.failure != nil {
		t.Fatal(outcome.failure)
	}
}

// purgeCost is what the nodes send to each other while all outcomes expire, without pings.
type purgeCost struct{ messagesPerNode, maxNodeMessages, bytesPerNode, maxNodeBytes float64 }

// measurePurge commits two transactions per partition, each with four random participants.
func measurePurge(t *testing.T, nodeCount int) (measured purgeCost) {
	const retention, keyCount = 16 * time.Second, 4
	outcome := runScenario(*firstSeed, nil, func(c *cluster) {
		c.maxEventCount, c.network.latency = math.MaxUint64, 500*time.Microsecond
		r := &scaleRun{cluster: c, t: t, partitionCount: nodeCount * partitionsPerNode, retention: retention}
		r.startFounders(nodeCount)
		r.waitForLeaders()
		s := &script{cluster: c, store: c.control.connectClient(c.getClientConfig())}
		var ids []client.TransactionID
		var workers []*future
		for range nodeCount {
			workers = append(workers, c.control.startTask(func() error {
				for range 2 * partitionsPerNode {
					keys := make([][]byte, keyCount)
					for index := range keys {
						keys[index] = fmt.Appendf(nil, "account/%010d/%d", c.drawInt(0, r.partitionCount-2), c.random.Uint64())
					}
					id := s.commitKeys(keys...)
					ids = append(ids, id)
				}
				return nil
			}))
		}
		for _, worker := range workers {
			c.requireSuccess("commit", c.waitForTask("a worker", worker))
		}
		c.sleepFor(retention / 2)
		messageCounts, byteCounts := map[uint64]float64{}, map[uint64]float64{}
		counter := c.network.addFilter(false, func(p *packet) bool {
			if message, isPeer := p.message.(*peerpb.PeerMessage); isPeer && message.GetPing() == nil {
				c.require(message.GetCall() == nil, "node %d called partition %d, expected no call between partitions", p.from, message.PartitionId)
				messageCounts[p.from]++
				byteCounts[p.from] += float64(proto.Size(message))
			}
			return false
		})
		c.sleepFor(retention)
		c.network.removeFilter(counter)
		for index := 0; index < len(ids); index += nodeCount {
			s.requireStatus(ids[index], client.StatusExpired)
		}
		for _, id := range slices.Sorted(maps.Keys(messageCounts)) {
			measured.messagesPerNode += messageCounts[id] / float64(nodeCount)
			measured.bytesPerNode += byteCounts[id] / float64(nodeCount)
			measured.maxNodeMessages, measured.maxNodeBytes = max(measured.maxNodeMessages, messageCounts[id]), max(measured.maxNodeBytes, byteCounts[id])
		}
	})
	if outcome.failure != nil {
		t.Fatalf("%d nodes: %v", nodeCount, outcome.failure)
	}
	t.Logf("%d partitions: %.0f messages and %.0f bytes per node, at most %.0f and %.0f", nodeCount*partitionsPerNode,
		measured.messagesPerNode, measured.bytesPerNode, measured.maxNodeMessages, measured.maxNodeBytes)
	return measured
}

func TestPurgeCostIsFlat(t *testing.T) {
	const maxGrowth = 1.25
	small, large := measurePurge(t, 6), measurePurge(t, *purgeNodeCount)
	if large.messagesPerNode > maxGrowth*small.messagesPerNode || large.maxNodeMessages > maxGrowth*small.maxNodeMessages || large.bytesPerNode > maxGrowth*small.bytesPerNode {
		t.Errorf("the purge costs %+v, expected at most %v times %+v", large, maxGrowth, small)
	}
}

// Partition 1 has a wrong clock for a whole retention, and so a watermark in the future.
// Partition 2 has one only for a moment.
func TestWatermarkInFutureDoesNotSpread(t *testing.T) {
	const clockError = time.Hour
	config := newScriptConfig()
	config.splitKeys, config.settings.Retention = []string{"b", "c"}, 4*time.Second
	outcome := runScenario(*firstSeed, getTraceWriter(), func(c *cluster) {
		c.startNodes(config)
		s := &script{c, c.control.connectClient(c.getClientConfig()), c.control.connectAdmin()}
		for id := range uint64(3) {
			s.waitUntil("each node leads one partition", func() error {
				_, err := s.admin.TransferLeader(s.newContext(), id+1, id+1)
				return err
			})
		}
		s.getMachine(1).clockOffset, s.control.clockOffset = clockError, clockError
		s.commitKeys(firstKey)
		s.control.clockOffset = 0
		s.sleepFor(2 * config.settings.Retention)
		s.getMachine(2).clockOffset = clockError
		s.sleepFor(config.settings.Retention / 2)
		s.getMachine(1).clockOffset, s.getMachine(2).clockOffset = 0, 0

		id := s.commitKeys([]byte("b"), []byte("c"))
		s.sleepFor(3 * config.settings.Retention)
		s.requireStatus(id, client.StatusExpired)
	})
	if outcome.failure != nil {
		t.Fatal(outcome.failure)
	}
}
