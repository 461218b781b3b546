package api

import "slices"

// DescribeFault returns what keeps the node as a whole from working, or "". The states of
// its replicas have their own details.
func (s *NodeStatus) DescribeFault() string {
	switch {
	case s.GetDiskState() != DiskState_DISK_STATE_NORMAL:
		return "disk is full: delete rows or add space"
	case s.GetLacksReplicas():
		return "node has started without data, and has not heard of all its partitions yet"
	case s.GetStalled():
		return "disk makes no progress"
	}
	return ""
}

// IsCatchingUp reports whether the partition of this replica, which is on nodeID, lacks one of its
// copies until the replica has caught up. Listings, readiness, diagnosis and drains all use it.
func (r *ReplicaStatus) IsCatchingUp(nodeID uint64) bool {
	partition := r.GetRoute().GetPartition()
	if !slices.Contains(partition.GetLearners(), nodeID) {
		return r.GetState() == ReplicaState_REPLICA_STATE_RECOVERING
	}
	// A move has one replica too many. Counting it would rarely leave a node of a large cluster ready.
	return !partition.IsLeaving(nodeID) && (!partition.isMoveDestination(nodeID) || !partition.HasVoter(partition.Leaving))
}

// isMoveDestination returns false if it cannot tell nodeID from a former voter, which a descriptor of
// format version 1 does not list in Demoted.
func (d *Descriptor) isMoveDestination(nodeID uint64) bool {
	addedIDs := slices.DeleteFunc(slices.Clone(d.Learners), func(id uint64) bool { return id == d.Leaving || d.HasDemoted(id) })
	return d.Leaving != 0 && slices.Equal(addedIDs, []uint64{nodeID})
}
