package sim

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/directory"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/node"
	"github.com/handoffdb/handoffdb/internal/partition"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

var scaleNodeCount = flag.Int("sim.scale-nodes", 48, "nodes of the large cluster in TestBackgroundCostIsFlat, with 50 partitions each")

const (
	partitionsPerNode = 50
	// baselineNodeCount is about the smallest cluster whose nodes have all their peers.
	baselineNodeCount = 24
	scaleZoneCount    = 4
)

// scaleRun is a cluster without clients whose traffic is counted.
type scaleRun struct {
	*cluster
	t              *testing.T
	partitionCount int
	controllerIDs  []uint64
	// retention, if not 0, replaces the default.
	retention time.Duration
	traffic   traffic
}

// traffic counts what was sent during one phase.
type traffic struct {
	// nodeMessageCounts holds the messages that each node sent, by node ID.
	nodeMessageCounts                map[uint64]int
	nodeBytes, directoryBytes        int
	controllerBytes, controllerCalls int
	// roundCount counts the controller's observations.
	roundCount, metadataRequestCount int
}

// cost holds the rates of one phase, per second of simulated time.
type cost struct{ messagesPerNode, maxNodeMessages, bytesPerNode, eventsPerNode, metadataRequests, controllerCalls float64 }

func (c cost) String() string {
	return fmt.Sprintf("per node and second %.0f messages (at most %.0f), %.0f bytes, %.0f events; per second %.1f metadata requests, %.0f controller calls",
		c.messagesPerNode, c.maxNodeMessages, c.bytesPerNode, c.eventsPerNode, c.metadataRequests, c.controllerCalls)
}

func (r *scaleRun) countPacket(p *packet) (isBlocked bool) {
	if p.message == nil || p.involvesEndpoint(controlHostID) {
		return false
	}
	counts, byteCount := &r.traffic, proto.Size(p.message)
	if p.from < firstHostID {
		counts.nodeMessageCounts[p.from]++
		counts.nodeBytes += byteCount
	}
	if slices.ContainsFunc(r.controllerIDs, p.involvesEndpoint) {
		counts.controllerBytes += byteCount
	}
	switch message := p.message.(type) {
	case *peerpb.PeerMessage:
		if message.GetDirectoryUpdate() != nil {
			counts.directoryBytes += byteCount
		}
	case *api.Request:
		if counts.controllerCalls++; message.PartitionId == api.MetadataPartitionID {
			counts.metadataRequestCount++
		}
		if message.GetGetNodeStatus() != nil && p.to == 1 {
			counts.roundCount++
		}
	}
	return false
}

// startFounders gives all nodes one shared founding directory, without which 1,000
// nodes would hold 50 million entries in one process.
func (r *scaleRun) startFounders(nodeCount int) {
	var nodes []*api.NodeInfo
	for id := uint64(1); id <= uint64(nodeCount); id++ {
		nodes = append(nodes, &api.NodeInfo{Id: id, Address: formatAddress(id), Zone: fmt.Sprint(id % scaleZoneCount), FormatVersion: node.MaxFormatVersion})
	}
	var splitKeys [][]byte
	for index := range r.partitionCount - 1 {
		splitKeys = append(splitKeys, fmt.Appendf(nil, "account/%010d", index))
	}
	founding, err := node.PlanFounding(nodes, splitKeys)
	r.requireSuccess("plan the founding", err)
	identity := api.NewRandomID(r.random.Uint64)
	shared, replicas := directory.New(), make([]peerpb.DirectoryUpdate, nodeCount+1)
	for _, descriptor := range founding.Partitions {
		shared.AddPartition(descriptor)
		for _, id := range descriptor.Voters {
			replicas[id].Partitions = append(replicas[id].Partitions, descriptor)
		}
	}
	for _, info := range nodes {
		shared.AddNode(info)
	}
	nodeSettings := partition.DefaultSettings()
	nodeSettings.Retention = cmp.Or(r.retention, nodeSettings.Retention)
	for _, info := range nodes {
		m := r.addMachine(node.Config{Node: info, SharedDirectory: shared, LoopCount: 1, Settings: nodeSettings}, time.Millisecond)
		storage.SaveClusterRecord(m.image.engine, &api.ClusterRecord{Identity: identity})
		storage.Initialize(m.image.engine, m.id, &replicas[m.id])
		r.schedule(r.drawDuration(0, 100*time.Millisecond), m.startProcess)
	}
	settings := placement.DefaultSettings()
	settings.ReplaceAfter, settings.BalanceAfter = time.Second, time.Hour
	for _, id := range shared.GetRoute(api.MetadataPartitionID).Partition.Voters {
		r.controllerIDs = append(r.controllerIDs, r.getMachine(id).startController(settings).id)
	}
}

func (r *scaleRun) waitForLeaders() {
	r.waitUntil("every partition has a leader", func() error {
		leaderCount := 0
		for _, m := range r.machines {
			if m.process != nil {
				leaderCount += m.process.node.GetLeaderCount()
			}
		}
		if leaderCount != r.partitionCount+1 {
			return fmt.Errorf("there are %d leaders", leaderCount)
		}
		return nil
	})
}

// waitForRoute waits until every running node has a descriptor that satisfies predicate.
func (r *scaleRun) waitForRoute(partitionID uint64, predicate func(*api.Descriptor) bool) {
	request := &api.Request{Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{PartitionId: partitionID}}}
	runningIDs := slices.DeleteFunc(r.listOtherNodes(0), func(id uint64) bool { return r.getMachine(id).process == nil })
	r.waitUntil("a descriptor reaches every node", func() error {
		responses, err := r.callNodes(runningIDs, request)
		for id, response := range responses {
			if routes := response.Routes.Routes; len(routes) == 0 || !predicate(routes[0].Partition) {
				return fmt.Errorf("node %d has routes %v", id, routes)
			}
		}
		return err
	})
}

// checkRoutes fails unless the node's routes cover the key space.
func (r *scaleRun) checkRoutes(nodeID uint64) error {
	for start := []byte(nil); ; {
		response, err := r.callNode(nodeID, &api.Request{Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{Start: start}}})
		if len(response.GetRoutes().GetRoutes()) == 0 {
			return errors.Join(fmt.Errorf("no route follows key %q", start), err)
		}
		for _, route := range response.Routes.Routes {
			if !bytes.Equal(route.Partition.Start, start) {
				return fmt.Errorf("no route starts at key %q", start)
			}
			if start = route.Partition.End; len(start) == 0 {
				return nil
			}
		}
	}
}

// measurePhase logs and returns the cost of phase.
func (r *scaleRun) measurePhase(name string, phase func()) cost {
	r.traffic = traffic{nodeMessageCounts: map[uint64]int{}}
	startTime, startEventCount, wallStartTime := r.now, r.eventCount, time.Now()
	phase()
	seconds, counts := (r.now - startTime).Seconds(), r.traffic
	nodeSeconds := seconds * float64(len(r.machines))
	measured := cost{
		bytesPerNode: float64(counts.nodeBytes) / nodeSeconds, eventsPerNode: float64(r.eventCount-startEventCount) / nodeSeconds,
		metadataRequests: float64(counts.metadataRequestCount) / seconds, controllerCalls: float64(counts.controllerCalls) / seconds,
	}
	for _, count := range counts.nodeMessageCounts {
		measured.messagesPerNode += float64(count) / nodeSeconds
		measured.maxNodeMessages = max(measured.maxNodeMessages, float64(count)/seconds)
	}
	r.t.Logf("%d nodes, %s: %.2f s, %v; %d directory bytes per node; %d controller bytes in %d rounds; simulated in %v",
		len(r.machines), name, seconds, measured, counts.directoryBytes/len(r.machines), counts.controllerBytes, counts.roundCount, time.Since(wallStartTime).Round(time.Millisecond))
	return measured
}

// measureCluster returns the cost of an idle cluster, and also logs that of changes.
func measureCluster(t *testing.T, nodeCount int) (idle cost) {
	outcome := runScenario(*firstSeed, nil, func(c *cluster) {
		c.maxEventCount, c.network.latency = math.MaxUint64, 500*time.Microsecond
		r := &scaleRun{cluster: c, t: t, partitionCount: nodeCount * partitionsPerNode}
		c.network.addFilter(false, r.countPacket)
		// The controller observes an idle cluster every 10 s, or every 10 ms per node.
		roundInterval := max(time.Second, time.Duration(nodeCount)*10*time.Millisecond)
		r.measurePhase("founding", func() {
			r.startFounders(nodeCount)
			r.waitForLeaders()
		})
		c.sleepFor(roundInterval + 3*time.Second)
		idle = r.measurePhase("idle", func() { c.sleepFor(max(roundInterval, 10*time.Second) + time.Second/2) })

		operator := c.control.connectAdmin()
		r.measurePhase("split known everywhere", func() {
			child, err := operator.SplitPartition(c.control.ctx, []byte("account/00000000015"))
			c.requireSuccess("split", err)
			r.partitionCount++
			r.waitForRoute(child.Partition.Id, func(*api.Descriptor) bool { return true })
		})
		target := c.getMachine(2)
		r.measurePhase("restart of a node", func() {
			target.crashProcess(crashKill)
			target.startProcess()
			c.sleepFor(3 * time.Second)
		})
		r.measurePhase("join until the last route arrives", func() {
			joined, err := c.joinMachine(c.control.ctx, operator, target.config.Node.Zone)
			c.requireSuccess("join", err)
			c.waitUntil("the new node has all routes", func() error { return r.checkRoutes(joined.id) })
		})
		r.measurePhase("dead node until its first replacement is known everywhere", func() {
			target.crashProcess(crashPowerLoss)
			r.waitForLeaders()
			r.waitForRoute(1, func(descriptor *api.Descriptor) bool {
				return !descriptor.HasReplica(target.id) && len(descriptor.Voters) == api.ReplicaCount
			})
		})
	})
	if outcome.failure != nil {
		t.Fatalf("%d nodes: %v", nodeCount, outcome.failure)
	}
	return idle
}

// TestBackgroundCostIsFlat compares counts, which do not depend on the machine.
func TestBackgroundCostIsFlat(t *testing.T) {
	const maxGrowth, maxMetadataRequests, maxControllerCalls = 1.25, 2, 110
	small, large := measureCluster(t, baselineNodeCount), measureCluster(t, *scaleNodeCount)
	if large.messagesPerNode > maxGrowth*small.messagesPerNode || large.maxNodeMessages > maxGrowth*small.maxNodeMessages ||
		large.bytesPerNode > maxGrowth*small.bytesPerNode || large.eventsPerNode > maxGrowth*small.eventsPerNode {
		t.Errorf("idle cost is %+v, expected at most %v times %+v", large, maxGrowth, small)
	}
	if large.metadataRequests > maxMetadataRequests || large.controllerCalls > maxControllerCalls {
		t.Errorf("idle cost is %+v, expected at most %d metadata requests and %d controller calls", large, maxMetadataRequests, maxControllerCalls)
	}
}
