package sim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/partition"
	"github.com/handoffdb/handoffdb/internal/router"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// controlTimeout is how long the control host waits for one response.
const controlTimeout = time.Second

// callNode sends request once from the control host, and returns the response.
func (c *cluster) callNode(nodeID uint64, request *api.Request) (*api.Response, error) {
	responses, err := c.callNodes([]uint64{nodeID}, request)
	return responses[nodeID], err
}

func (c *cluster) callNodes(nodeIDs []uint64, request *api.Request) (map[uint64]*api.Response, error) {
	mailbox := c.controlNetwork.NewMailbox()
	defer mailbox.Close()
	for _, id := range nodeIDs {
		mailbox.Send(formatAddress(id), id, request)
	}
	responses := map[uint64]*api.Response{}
	for range nodeIDs {
		delivery, ok := mailbox.Receive(c.control.ctx, controlTimeout)
		if !ok || delivery.Err != nil {
			return nil, fmt.Errorf("of nodes %v, only %v answered", nodeIDs, slices.Sorted(maps.Keys(responses)))
		}
		responses[delivery.Tag] = delivery.Response
	}
	return responses, nil
}

// partitionStatus holds the replicas of one partition, by node ID.
type partitionStatus map[uint64]*api.ReplicaStatus

// getLeader returns the replica that leads the highest term, or nil.
func (s partitionStatus) getLeader() (leader *api.ReplicaStatus) {
	for _, replica := range s {
		if replica.State == api.ReplicaState_REPLICA_STATE_LEADER && replica.Route.Term > leader.GetRoute().GetTerm() {
			leader = replica
		}
	}
	return leader
}

func (s partitionStatus) String() (text string) {
	for _, nodeID := range slices.Sorted(maps.Keys(s)) {
		text += fmt.Sprintf("\n\tn%d %s", nodeID, formatMessage(s[nodeID].ProtoReflect()))
	}
	return text
}

// getPartitionStatuses asks nodeIDs for their replicas, and groups them by partition ID.
func (c *cluster) getPartitionStatuses(nodeIDs ...uint64) (map[uint64]partitionStatus, error) {
	responses, err := c.callNodes(nodeIDs, &api.Request{Body: &api.Request_GetNodeStatus{GetNodeStatus: &api.GetNodeStatus{}}})
	statuses := map[uint64]partitionStatus{}
	for nodeID, response := range responses {
		for _, replica := range response.GetNodeStatus().GetReplicas() {
			partitionID := replica.Route.GetPartition().GetId()
			if statuses[partitionID] == nil {
				statuses[partitionID] = partitionStatus{}
			}
			statuses[partitionID][nodeID] = replica
		}
	}
	return statuses, err
}

// listHealthyLeaders returns the leaders in the order of their partition IDs. It
// fails unless every partition serves, and has only voters that have caught up.
func (c *cluster) listHealthyLeaders() ([]*api.ReplicaStatus, error) {
	before, err := c.getPartitionStatuses(c.listOtherNodes(0)...)
	if err != nil {
		return nil, err
	}
	var leaders []*api.ReplicaStatus
	for _, id := range slices.Sorted(maps.Keys(before)) {
		leader := before[id].getLeader()
		if descriptor := leader.GetRoute().GetPartition(); len(descriptor.GetVoters()) != c.replicaCount || len(descriptor.Learners) > 0 {
			return nil, fmt.Errorf("partition %d has no leader with exactly %d replicas, all voters:%s", id, c.replicaCount, before[id])
		}
		if len(leader.LaggingVoters) > 0 {
			return nil, fmt.Errorf("partition %d has the lagging voters %v:%s", id, leader.LaggingVoters, before[id])
		}
		// The leader's answer shows that it has applied all entries of earlier terms.
		if response, err := c.callNode(leader.Route.LeaderId, router.NewLocateRequest(id)); err != nil || response.Error != nil {
			return nil, fmt.Errorf("partition %d does not serve:%s", id, before[id])
		}
		leaders = append(leaders, leader)
	}
	// A follower learns the commit index late, so the leader may always be ahead.
	const catchUpTimeout, catchUpPollInterval = time.Second, 200 * time.Millisecond
	deadline := c.now + catchUpTimeout
	for err = c.checkFollowers(leaders); err != nil && c.now < deadline; err = c.checkFollowers(leaders) {
		c.sleepFor(catchUpPollInterval)
	}
	return leaders, cmp.Or(err, checkCoverage(leaders))
}

// checkFollowers verifies that only the voters have a replica, and that they have
// reached the applied index that their leader reported.
func (c *cluster) checkFollowers(leaders []*api.ReplicaStatus) error {
	statuses, err := c.getPartitionStatuses(c.listOtherNodes(0)...)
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

func (c *cluster) checkHealth() error {
	_, err := c.listHealthyLeaders()
	return err
}

func (c *cluster) waitUntilHealthy() { c.waitUntil("all partitions are healthy", c.checkHealth) }

// waitUntilConverged waits until no transaction remains, and then until the
// replicas of each partition have equal content.
//
// A node's engine lags by the content of its write buffer. In between, all nodes
// therefore lose power and restart without a buffer. They also return to the
// default retention, because a short one keeps appending entries.
func (c *cluster) waitUntilConverged() {
	c.waitForEachPartition("no transaction remains", c.checkNoTransactions)
	c.waitUntil("no engine snapshot remains", c.checkNoEngineSnapshots)
	for _, m := range c.machines {
		if m.process != nil {
			m.endProcess(crashPowerLoss)
		}
		m.config.Settings.WriteBufferBytes, m.config.Settings.Retention = 0, partition.DefaultSettings().Retention
	}
	for _, m := range c.machines {
		m.startProcess()
	}
	c.waitForEachPartition("the replicas converge", c.checkEqualContent)
}

func (c *cluster) waitForEachPartition(expectation string, check func(*api.Route) error) {
	c.waitUntil(expectation, func() error {
		leaders, err := c.listHealthyLeaders()
		for _, leader := range leaders {
			err = cmp.Or(err, check(leader.Route))
		}
		return err
	})
}

func (c *cluster) checkNoTransactions(route *api.Route) error {
	response, err := c.callNode(route.LeaderId, &api.Request{
		PartitionId: route.Partition.Id,
		Body:        &api.Request_ListTransactions{ListTransactions: &api.ListTransactions{}},
	})
	if err == nil && (response.Error != nil || len(response.Transactions) > 0) {
		return fmt.Errorf("partition %d answers %s", route.Partition.Id, formatMessage(response.ProtoReflect()))
	}
	return err
}

func (c *cluster) checkNoEngineSnapshots() error {
	for _, m := range c.machines {
		if m.process != nil && m.process.viewCount != 0 {
			return fmt.Errorf("node %d has %d", m.id, m.process.viewCount)
		}
	}
	return nil
}

func (c *cluster) checkEqualContent(route *api.Route) error {
	expected, leaderErr := listRows(c.getMachine(route.LeaderId).image.engine, route.Partition)
	for _, nodeID := range route.Partition.Voters {
		actual, err := listRows(c.getMachine(nodeID).image.engine, route.Partition)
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

// listRows returns the engine keys and values of a replica. It lists the outcomes one by
// one, since each replica cuts them into blocks at its own flushes.
func listRows(source engine.Engine, descriptor *api.Descriptor) (rows [][2]string, err error) {
	var stored []storedOutcome
	for _, span := range storage.ListSpans(descriptor) {
		iterator := source.NewIterator(span)
		for iterator.Next() {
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
