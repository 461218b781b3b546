package node

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Before a drain, a node asks the other replicas' nodes in which partitions they have caught up.
//
// Invariant: of two nodes that check at once, at most one counts on the other. The node with the
// lower ID answers that it is draining, and the other no longer counts on it.

const (
	drainQueryInterval = 250 * time.Millisecond
	// drainQueryTimeout is below the timeout of an administrative request.
	drainQueryTimeout = 2 * time.Second
)

// drainCheck is a drain that is neither accepted nor refused yet.
type drainCheck struct {
	nonce    uint64
	deadline time.Duration
	replies  map[uint64]*peerpb.DrainReply
	// partitions are the node's descriptors at the start of the check.
	partitions []*api.Descriptor
	// waiters receive the refusal, or nil.
	waiters []func(refusal *api.Response)
}

// checkDrain calls done with a refusal if stopping this node would leave a partition without
// a majority, and otherwise with nil.
func (n *Node) checkDrain(done func(refusal *api.Response)) {
	if n.drainCheck != nil {
		n.drainCheck.waiters = append(n.drainCheck.waiters, done)
		return
	}
	n.drainCheck = &drainCheck{
		nonce: n.Runtime.GetRandom(), deadline: n.loop.Now() + drainQueryTimeout,
		replies: make(map[uint64]*peerpb.DrainReply), waiters: []func(*api.Response){done},
	}
	n.drainCheck.partitions, _ = n.replicas.ListDescriptors()
	n.sendDrainQueries(n.drainCheck)
}

// hasCaughtUp reports whether the reply of nodeID lists partition, or the one from which
// it was split during the check.
func (c *drainCheck) hasCaughtUp(nodeID uint64, partition *api.Descriptor) bool {
	isListed := func(partitionID uint64) bool {
		_, found := slices.BinarySearch(c.replies[nodeID].GetPartitionIds(), partitionID)
		return found
	}
	return isListed(partition.Id) || slices.ContainsFunc(c.partitions, func(parent *api.Descriptor) bool {
		return parent.Id != api.MetadataPartitionID && parent.RangeGeneration < partition.RangeGeneration && parent.ContainsRange(partition) && isListed(parent.Id)
	})
}

// needsReply reports whether nodeID has no final reply at now. Only one that reports a drain is
// final before the deadline, since any other may precede the application of a split.
func (c *drainCheck) needsReply(nodeID uint64, now time.Duration) bool {
	return c.replies[nodeID] == nil || !c.replies[nodeID].Draining && now < c.deadline
}

func (n *Node) sendDrainQueries(check *drainCheck) {
	if n.advanceDrainCheck(); n.drainCheck != check {
		return
	}
	partitions, _ := n.replicas.ListDescriptors()
	var nodeIDs []uint64
	for _, partition := range partitions {
		nodeIDs = append(nodeIDs, partition.ListReplicas()...)
	}
	slices.Sort(nodeIDs)
	for _, id := range slices.Compact(nodeIDs) {
		if id != n.id && check.needsReply(id, n.loop.Now()) {
			n.sendToPeer(id, env.ClassControl, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_DrainQuery{DrainQuery: &peerpb.DrainQuery{Nonce: check.nonce}}})
		}
	}
	n.loop.After(drainQueryInterval, func() { n.sendDrainQueries(check) })
}

func (n *Node) handleDrainQuery(fromNodeID uint64, query *peerpb.DrainQuery) {
	n.replicas.CollectStatus(func(replicas []*api.ReplicaStatus) {
		n.loop.Post(func() {
			reply := &peerpb.DrainReply{Nonce: query.Nonce}
			for _, replica := range replicas {
				if partition := replica.Route.Partition; partition.HasReplica(fromNodeID) && partition.HasVoter(n.id) && !replica.IsCatchingUp(n.id) &&
					n.view.CanReachCopies(partition, fromNodeID) {
					reply.PartitionIds = append(reply.PartitionIds, partition.Id)
				}
			}
			slices.Sort(reply.PartitionIds)
			check := n.drainCheck
			reply.Draining = n.isDrained || n.isStopping || check != nil && n.id < fromNodeID
			n.sendToPeer(fromNodeID, env.ClassControl, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_DrainReply{DrainReply: reply}})
			if check != nil && n.id > fromNodeID {
				check.replies[fromNodeID] = &peerpb.DrainReply{Draining: true}
				n.advanceDrainCheck()
			}
		})
	})
}

func (n *Node) handleDrainReply(fromNodeID uint64, reply *peerpb.DrainReply) {
	if check := n.drainCheck; check != nil && check.nonce == reply.Nonce && check.needsReply(fromNodeID, n.loop.Now()) {
		check.replies[fromNodeID] = reply
		n.advanceDrainCheck()
	}
}

// advanceDrainCheck ends the check, if any, once the missing replies cannot change its result.
func (n *Node) advanceDrainCheck() {
	if n.drainCheck == nil {
		return
	}
	isExpired := n.loop.Now() >= n.drainCheck.deadline
	if refusal := n.findDrainRefusal(true); refusal != nil {
		n.endDrainCheck(refusal)
	} else if refusal = n.findDrainRefusal(false); refusal == nil || isExpired {
		n.endDrainCheck(refusal)
	}
}

func (n *Node) endDrainCheck(refusal *api.Response) {
	waiters := n.drainCheck.waiters
	n.drainCheck = nil
	for _, done := range waiters {
		done(refusal)
	}
}

// findDrainRefusal returns nil if all partitions keep a majority. With countsUnanswered, that
// majority may include healthy nodes that have not replied, and before the deadline those that lag.
func (n *Node) findDrainRefusal(countsUnanswered bool) *api.Response {
	replies := n.drainCheck.replies
	countsLagging := countsUnanswered && n.loop.Now() < n.drainCheck.deadline
	isUnavailable := func(id uint64) bool {
		return id == n.id || !n.view[id].AcceptsLeaders() || replies[id].GetDraining() || replies[id] == nil && !countsUnanswered
	}
	partitions, _ := n.replicas.ListDescriptors()
	for _, partition := range partitions {
		remaining := slices.DeleteFunc(slices.Clone(partition.Voters), func(id uint64) bool {
			return isUnavailable(id) || !countsLagging && (n.replicas.IsLagging(partition.Id, id) || replies[id] != nil && !n.drainCheck.hasCaughtUp(id, partition))
		})
		if partition.HasVoter(n.id) && !partition.CanAcknowledge(func(id uint64) bool { return slices.Contains(remaining, id) }) {
			return newRefusal("draining node %d would cost partition %d its majority: of voters %v, only %v would be healthy, connected, caught up and undrained",
				n.id, partition.Id, partition.Voters, remaining)
		}
		// A growth adds its learners one after the other, and the first may know only that descriptor.
		staying := slices.Compact(slices.Sorted(slices.Values(slices.Concat(partition.ListReplicas(), partition.GetResize().GetNodeIds()))))
		staying = slices.DeleteFunc(staying, partition.IsLeaving)
		remaining = slices.DeleteFunc(slices.Clone(staying), func(id uint64) bool {
			// A move does not end while one of these nodes is unhealthy, but it does while one is drained.
			return id == n.id || n.view[id].IsDraining || n.view[id].AcceptsLeaders() && isUnavailable(id)
		})
		isChanging := !slices.Equal(staying, slices.Sorted(slices.Values(slices.Concat(partition.Voters, partition.Demoted))))
		if isChanging && slices.Contains(staying, n.id) && len(remaining) <= len(staying)/2 {
			return newRefusal("draining node %d would cost partition %d its majority after its change of replicas: of nodes %v, only %v would be undrained",
				n.id, partition.Id, staying, remaining)
		}
	}
	return nil
}
