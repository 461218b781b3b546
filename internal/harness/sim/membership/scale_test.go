package membership

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// maxGrowth bounds the cost per node of the large cluster, as a multiple of the small one's.
const maxGrowth = 1.25

// cost holds the rates of one phase, per second of simulated time.
type cost struct{ messagesPerNode, maxNodeMessages, bytesPerNode, eventsPerNode, metadataRequests, controllerCalls float64 }

func (c cost) String() string {
	return fmt.Sprintf("per node and second %.0f messages (at most %.0f), %.0f bytes, %.0f events; per second %.1f metadata requests, %.0f controller calls",
		c.messagesPerNode, c.maxNodeMessages, c.bytesPerNode, c.eventsPerNode, c.metadataRequests, c.controllerCalls)
}

func countPacket(r *sim.ScaleRun, p *sim.Packet) (isBlocked bool) {
	if p.Message == nil || p.InvolvesEndpoint(sim.ControlHostID) {
		return false
	}
	counts, byteCount := &r.Traffic, proto.Size(p.Message)
	if p.From < sim.FirstHostID {
		counts.NodeMessageCounts[p.From]++
		counts.NodeBytes += byteCount
	}
	if slices.ContainsFunc(r.ControllerIDs, p.InvolvesEndpoint) {
		counts.ControllerBytes += byteCount
	}
	switch message := p.Message.(type) {
	case *peerpb.PeerMessage:
		if message.GetDirectoryUpdate() != nil {
			counts.DirectoryBytes += byteCount
		}
	case *api.Request:
		if slices.Contains(r.ControllerIDs, p.From) {
			counts.ControllerCalls++
		}
		if message.PartitionId == api.MetadataPartitionID {
			counts.MetadataRequestCount++
		}
		if message.GetGetNodeStatus() != nil && p.To == 1 {
			counts.RoundCount++
		}
	}
	return false
}

// waitForRoute waits until every running node has a descriptor that satisfies predicate.
func waitForRoute(r *sim.ScaleRun, partitionID uint64, predicate func(*api.Descriptor) bool) {
	request := &api.Request{Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{PartitionId: partitionID}}}
	runningIDs := slices.DeleteFunc(r.ListOtherNodes(0), func(id uint64) bool { return r.GetMachine(id).Process == nil })
	r.WaitUntil("a descriptor reaches every node", func() error {
		responses, err := r.CallNodes(runningIDs, request)
		for id, response := range responses {
			if routes := response.Routes.Routes; len(routes) == 0 || !predicate(routes[0].Partition) {
				return fmt.Errorf("node %d has routes %v", id, routes)
			}
		}
		return err
	})
}

// checkRoutes fails unless the node's routes cover the key space.
func checkRoutes(r *sim.ScaleRun, nodeID uint64) error {
	for start := []byte(nil); ; {
		response, err := r.CallNode(nodeID, &api.Request{Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{Start: start}}})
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
func measurePhase(r *sim.ScaleRun, name string, phase func()) cost {
	r.Traffic = sim.Traffic{NodeMessageCounts: map[uint64]int{}}
	startTime, startEventCount, wallStartTime := r.Now, r.EventCount, time.Now()
	phase()
	seconds, counts := (r.Now - startTime).Seconds(), r.Traffic
	nodeSeconds := seconds * float64(len(r.Machines))
	measured := cost{
		bytesPerNode: float64(counts.NodeBytes) / nodeSeconds, eventsPerNode: float64(r.EventCount-startEventCount) / nodeSeconds,
		metadataRequests: float64(counts.MetadataRequestCount) / seconds, controllerCalls: float64(counts.ControllerCalls) / seconds,
	}
	for _, count := range counts.NodeMessageCounts {
		measured.messagesPerNode += float64(count) / nodeSeconds
		measured.maxNodeMessages = max(measured.maxNodeMessages, float64(count)/seconds)
	}
	r.T.Logf("%d nodes, %s: %.2f s, %v; %d directory bytes per node; %d controller bytes in %d rounds; simulated in %v",
		len(r.Machines), name, seconds, measured, counts.DirectoryBytes/len(r.Machines), counts.ControllerBytes, counts.RoundCount, time.Since(wallStartTime).Round(time.Millisecond))
	return measured
}

// measureCluster returns the cost of an idle cluster, and also logs that of changes.
func measureCluster(t *testing.T, nodeCount int) (idle cost) {
	outcome := sim.RunScenario(*sim.FirstSeed, nil, func(c *sim.Cluster) {
		c.MaxEventCount, c.Network.Latency = math.MaxUint64, 500*time.Microsecond
		r := &sim.ScaleRun{Cluster: c, T: t, PartitionCount: nodeCount * sim.PartitionsPerNode}
		c.Network.AddFilter(false, func(p *sim.Packet) (isBlocked bool) { return countPacket(r, p) })
		// The controller observes an idle cluster every 10 s, or every 10 ms per node.
		roundInterval := max(time.Second, time.Duration(nodeCount)*10*time.Millisecond)
		measurePhase(r, "founding", func() {
			r.StartFounders(nodeCount)
			r.WaitForLeaders()
		})
		c.SleepFor(roundInterval + 3*time.Second)
		idle = measurePhase(r, "idle", func() { c.SleepFor(max(roundInterval, 10*time.Second) + time.Second/2) })

		operator := c.Control.ConnectAdmin()
		measurePhase(r, "split known everywhere", func() {
			child, err := operator.SplitPartition(c.Control.Ctx, []byte("account/00000000015"))
			c.RequireSuccess("split", err)
			r.PartitionCount++
			waitForRoute(r, child.Partition.Id, func(*api.Descriptor) bool { return true })
		})
		target := c.GetMachine(2)
		measurePhase(r, "restart of a node", func() {
			target.CrashProcess(sim.CrashKill)
			target.StartProcess()
			c.SleepFor(3 * time.Second)
		})
		measurePhase(r, "join until the last route arrives", func() {
			joined, err := c.JoinMachine(c.Control.Ctx, operator, target.Config.Node.Zone)
			c.RequireSuccess("join", err)
			c.WaitUntil("the new node has all routes", func() error { return checkRoutes(r, joined.ID) })
		})
		measurePhase(r, "dead node until its first replacement is known everywhere", func() {
			target.CrashProcess(sim.CrashPowerLoss)
			r.WaitForLeaders()
			waitForRoute(r, 1, func(descriptor *api.Descriptor) bool {
				return !descriptor.HasReplica(target.ID) && len(descriptor.Voters) == api.ReplicaCount
			})
		})
	})
	if outcome.Failure != nil {
		t.Fatalf("%d nodes: %v", nodeCount, outcome.Failure)
	}
	return idle
}

func TestBackgroundCostIsFlat(t *testing.T) {
	t.Parallel()
	checkCostIsFlat(t, measureCluster(t, sim.BaselineNodeCount), measureCluster(t, *sim.ScaleNodeCount), maxGrowth)
}

// checkCostIsFlat compares counts, which do not depend on the machine.
func checkCostIsFlat(t *testing.T, small, large cost, maxBusiestGrowth float64) {
	t.Helper()
	const maxMetadataRequests, maxControllerCalls = 2, 110
	if large.messagesPerNode > maxGrowth*small.messagesPerNode || large.maxNodeMessages > maxBusiestGrowth*small.maxNodeMessages ||
		large.bytesPerNode > maxGrowth*small.bytesPerNode || large.eventsPerNode > maxGrowth*small.eventsPerNode {
		t.Errorf("cost is %+v, expected at most %v times %+v", large, maxGrowth, small)
	}
	if large.metadataRequests > maxMetadataRequests || large.controllerCalls > maxControllerCalls {
		t.Errorf("cost is %+v, expected at most %d metadata requests and %d controller calls", large, maxMetadataRequests, maxControllerCalls)
	}
}
