package partition

import (
	"github.com/handoffdb/handoffdb/api"
)

// A move has four voters for a while. If its source and destination share a zone, a quorum of
// three would need that zone. Such a move uses Raft's joint configuration instead, in which any
// three voters are a quorum, and so are the two that the move does not touch.
//
// Invariant: the only change of a joint descriptor's members is the demotion of the source.

// needsJointQuorum reports whether learnerID would become the fourth voter, in the zone of the leaving one.
func (l *leader) needsJointQuorum(learnerID uint64) bool {
	partition, directory := l.replica.descriptor, l.worker.directory
	zone := directory.GetNode(learnerID).GetZone()
	return len(partition.Voters) == api.ReplicaCount && partition.HasVoter(partition.Leaving) &&
		zone != "" && zone == directory.GetNode(partition.Leaving).GetZone()
}
