package sim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/topology"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/partition"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/router"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// controlTimeout is how long the control host waits for one response.
const controlTimeout = time.Second

// CallNode sends request once from the control host, and returns the response.
func (c *Cluster) CallNode(nodeID uint64, request *api.Request) (*api.Response, error) {
	responses, err := c.CallNodes([]uint64{nodeID}, request)
	return responses[nodeID], err
}

func (c *Cluster) CallNodes(nodeIDs []uint64, request *api.Request) (map[uint64]*api.Response, error) {
	mailbox := c.ControlNetwork.NewMailbox()
	defer mailbox.Close()
	for _, id := range nodeIDs {
		mailbox.Send(FormatAddress(id), id, request)
	}
	responses := map[uint64]*api.Response{}
	for range nodeIDs {
		delivery, ok := mailbox.Receive(c.Control.Ctx, controlTimeout)
		if !ok || delivery.Err != nil {
			return nil, fmt.Errorf("of nodes %v, only %v answered", nodeIDs, slices.Sorted(maps.Keys(responses)))
		}
		responses[delivery.Tag] = delivery.Response
	}
	return responses, nil
}

// PartitionStatus holds the replicas of one partition, by node ID.
type PartitionStatus map[uint64]*api.ReplicaStatus

// GetLeader returns the replica that leads the highest term, or nil.
func (s PartitionStatus) GetLeader() (leader *api.ReplicaStatus) {
	for _, replica := range s {
		if replica.State == api.ReplicaState_REPLICA_STATE_LEADER && replica.Route.Term > leader.GetRoute().GetTerm() {
			leader = replica
		}
	}
	return leader
}

func (s PartitionStatus) String() (text string) {
	for _, nodeID := range slices.Sorted(maps.Keys(s)) {
		text += fmt.Sprintf("\n\tn%d %s", nodeID, FormatMessage(s[nodeID].ProtoReflect()))
	}
	return text
}

// GetPartitionStatuses asks nodeIDs for their replicas, and groups them by partition ID.
func (c *Cluster) GetPartitionStatuses(nodeIDs ...uint64) (map[uint64]PartitionStatus, error) {
	responses, err := c.CallNodes(nodeIDs, &api.Request{Body: &api.Request_GetNodeStatus{GetNodeStatus: &api.GetNodeStatus{}}})
	statuses := map[uint64]PartitionStatus{}
	for nodeID, response := range responses {
		for _, replica := range response.GetNodeStatus().GetReplicas() {
			partitionID := replica.Route.GetPartition().GetId()
			if statuses[partitionID] == nil {
				statuses[partitionID] = PartitionStatus{}
			}
			statuses[partitionID][nodeID] = replica
		}
	}
	return statuses, err
}

// listHealthyLeaders returns the leaders in the order of their partition IDs. It
// fails unless every partition serves, and has only voters that have caught up.
func (c *Cluster) listHealthyLeaders() ([]*api.ReplicaStatus, error) {
	before, err := c.GetPartitionStatuses(c.ListOtherNodes(0)...)
	if err != nil {
		return nil, err
	}
	var leaders []*api.ReplicaStatus
	for _, id := range slices.Sorted(maps.Keys(before)) {
		leader := before[id].GetLeader()
		if descriptor := leader.GetRoute().GetPartition(); len(descriptor.GetVoters()) != c.getVoterCount(id) || len(descriptor.Learners) > 0 {
			return nil, fmt.Errorf("partition %d has no leader with exactly %d replicas, all voters:%s", id, c.getVoterCount(id), before[id])
		}
		if len(leader.LaggingVoters) > 0 {
			return nil, fmt.Errorf("partition %d has the lagging voters %v:%s", id, leader.LaggingVoters, before[id])
		}
		// The leader's answer shows that it has applied all entries of earlier terms.
		if response, err := c.CallNode(leader.Route.LeaderId, router.NewLocateRequest(id)); err != nil || response.Error != nil {
			return nil, fmt.Errorf("partition %d does not serve:%s", id, before[id])
		}
		leaders = append(leaders, leader)
	}
	// A follower learns the commit index late, so the leader may always be ahead.
	const catchUpTimeout, catchUpPollInterval = time.Second, 200 * time.Millisecond
	deadline := c.Now + catchUpTimeout
	for err = c.checkFollowers(leaders); err != nil && c.Now < deadline; err = c.checkFollowers(leaders) {
		c.SleepFor(catchUpPollInterval)
	}
	return leaders, cmp.Or(err, checkCoverage(leaders))
}

// getVoterCount returns the number of voters of a healthy partition. Only a controller follows the
// metadata partition's rule after the founding.
func (c *Cluster) getVoterCount(partitionID uint64) int {
	var zones []string
	for index, m := range c.Machines {
		if c.hasControllers && !m.IsDecommissioned || !c.hasControllers && index < len(m.Config.InitialNodes) {
			zones = append(zones, m.Config.Node.Zone)
		}
		if !format.IsActive(format.ClusterPolicy, m.Config.GetFormats().Max) {
			return c.ReplicaCount
		}
	}
	if partitionID == api.MetadataPartitionID && topology.New(zones, nil).GetMetadataVoterCount(zones) == api.MaxVoterCount {
		return api.MaxVoterCount
	}
	return c.ReplicaCount
}

// checkFollowers verifies that only the voters have a replica, and that they have
// reached the applied index that their leader reported.
func (c *Cluster) checkFollowers(leaders []*api.ReplicaStatus) error {
	statuses, err := c.GetPartitionStatuses(c.ListOtherNodes(0)...)
	if err != nil {
		return err
	}
	for _, leader := range leaders {
		descriptor := leader.Route.Partition
		replicas := statuses[descriptor.Id]
		if len(replicas) != len(descriptor.Voters) {
			return fmt.Errorf("partition %d has %d replicas, expected %d:%s", descriptor.Id, len(replicas), len(descriptor.Voters), replicas)
		}
		for _, nodeID := range descriptor.Voters {
			replica := replicas[nodeID]
			if replica.GetAppliedIndex() < leader.AppliedIndex || replica.State == api.ReplicaState_REPLICA_STATE_RECOVERING || replica.Route.Term != leader.Route.Term {
				return fmt.Errorf("node %d has not caught up with index %d:%s", nodeID, leader.AppliedIndex, replicas)
			}
		}
	}
	return nil
}

// checkCoverage verifies that the user partitions tile the key space.
func checkCoverage(leaders []*api.ReplicaStatus) error {
	var descriptors []*api.Descriptor
	for _, leader := range leaders {
		if descriptor := leader.Route.Partition; descriptor.Id != api.MetadataPartitionID {
			descriptors = append(descriptors, descriptor)
		}
	}
	slices.SortFunc(descriptors, func(a, b *api.Descriptor) int { return cmp.Compare(string(a.Start), string(b.Start)) })
	end := ""
	for _, descriptor := range descriptors {
		if string(descriptor.Start) != end {
			return fmt.Errorf("partition %d starts at %q, expected %q", descriptor.Id, descriptor.Start, end)
		}
		end = string(descriptor.End)
	}
	if end != "" || len(descriptors) == 0 {
		return fmt.Errorf("no partition starts at %q", end)
	}
	return nil
}

func (c *Cluster) CheckHealth() error {
	_, err := c.listHealthyLeaders()
	return err
}

func (c *Cluster) WaitUntilHealthy() { c.WaitUntil("all partitions are healthy", c.CheckHealth) }

// WaitUntilConverged waits until no transaction remains, and then until the
// replicas of each partition have equal content.
//
// A node's engine lags by the content of its write buffer. In between, all nodes
// therefore lose power and restart without a buffer. They also return to the
// default retention, because a short one keeps appending entries.
func (c *Cluster) WaitUntilConverged() {
	c.waitForEachPartition("no transaction remains", c.CheckNoTransactions)
	c.WaitUntil("no engine snapshot remains", c.checkNoEngineSnapshots)
	for _, m := range c.Machines {
		if m.Process != nil {
			m.endProcess(CrashPowerLoss)
		}
		m.Config.Settings.WriteBufferBytes, m.Config.Settings.Retention = 0, partition.DefaultSettings().Retention
	}
	for _, m := range c.Machines {
		m.StartProcess()
	}
	c.waitForEachPartition("the replicas converge", c.checkEqualContent)
}

func (c *Cluster) waitForEachPartition(expectation string, check func(*api.Route) error) {
	c.WaitUntil(expectation, func() error {
		leaders, err := c.listHealthyLeaders()
		for _, leader := range leaders {
			err = cmp.Or(err, check(leader.Route))
		}
		return err
	})
}

func (c *Cluster) CheckNoTransactions(route *api.Route) error {
	response, err := c.CallNode(route.LeaderId, &api.Request{
		PartitionId: route.Partition.Id,
		Body:        &api.Request_ListTransactions{ListTransactions: &api.ListTransactions{}},
	})
	if err == nil && (response.Error != nil || len(response.Transactions) > 0) {
		return fmt.Errorf("partition %d answers %s", route.Partition.Id, FormatMessage(response.ProtoReflect()))
	}
	return err
}

func (c *Cluster) checkNoEngineSnapshots() error {
	for _, m := range c.Machines {
		if m.Process != nil && m.Process.ViewCount != 0 {
			return fmt.Errorf("node %d has %d", m.ID, m.Process.ViewCount)
		}
	}
	return nil
}

func (c *Cluster) checkEqualContent(route *api.Route) error {
	expected, leaderErr := ListRows(c.GetMachine(route.LeaderId).Image.Engine, route.Partition)
	for _, nodeID := range route.Partition.Voters {
		actual, err := ListRows(c.GetMachine(nodeID).Image.Engine, route.Partition)
		if err := errors.Join(leaderErr, err); err != nil {
			return fmt.Errorf("partition %d on node %d or %d: %w", route.Partition.Id, route.LeaderId, nodeID, err)
		}
		index := 0
		for index < min(len(actual), len(expected)) && actual[index] == expected[index] {
			index++
		}
		if index < max(len(actual), len(expected)) {
			return fmt.Errorf("partition %d continues with %.200q on node %d, expected %.200q as on node %d", route.Partition.Id,
				actual[index:min(index+1, len(actual))], nodeID, expected[index:min(index+1, len(expected))], route.LeaderId)
		}
	}
	return nil
}

// ListRows returns the engine keys and values of a replica. It lists the outcomes one by
// one, since each replica cuts them into blocks at its own flushes.
func ListRows(source engine.Engine, descriptor *api.Descriptor) (rows [][2]string, err error) {
	var stored []storedOutcome
	for _, span := range storage.ListSpans(descriptor) {
		iterator := source.NewIterator(span)
		for iterator.Next() {
			if storage.IsChangeBlockKey(iterator.Key()) {
				rows = appendChangeRows(rows, iterator.Value())
				continue
			}
			if !storage.IsOutcomeKey(iterator.Key()) {
				rows = append(rows, [2]string{string(iterator.Key()), string(iterator.Value())})
				continue
			}
			for id, outcome := range storage.DecodeOutcomes(iterator.Key(), iterator.Value()) {
				stored = append(stored, storedOutcome{id, outcome})
			}
		}
		iterator.Close()
	}
	outcomeRows, err := listOutcomeRows(source, descriptor.Id, stored)
	return append(rows, outcomeRows...), err
}
