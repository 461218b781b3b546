package api

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// MembershipKey is the row of the metadata partition that holds the Membership.
const MembershipKey = "membership"

// CompareNodes orders nodes by ID.
func CompareNodes(a, b *NodeInfo) int { return cmp.Compare(a.Id, b.Id) }

// NewRemovedNode returns the entry that supersedes all others of nodeID. It
// carries the active formatVersion, since the entry that it replaces may have.
func NewRemovedNode(nodeID uint64, formatVersion uint32) *NodeInfo {
	return &NodeInfo{Id: nodeID, Generation: math.MaxUint64, Removed: true, FormatVersion: formatVersion}
}

// CheckVersion returns an error unless nodeID, which supports r, can be a member
// of a cluster whose active format version is version.
func (r *FormatRange) CheckVersion(nodeID uint64, version uint32) error {
	if version != 0 && (version < r.GetMin() || version > r.GetMax()) {
		return fmt.Errorf("the cluster's active format version is %d, but node %d supports only versions %d to %d: run a build that supports version %d",
			version, nodeID, r.GetMin(), r.GetMax(), version)
	}
	return nil
}

// GetMember returns the member with nodeID, or nil.
func (m *Membership) GetMember(nodeID uint64) *Member {
	index, found := slices.BinarySearchFunc(m.GetMembers(), nodeID, func(member *Member, id uint64) int { return cmp.Compare(member.Id, id) })
	if !found {
		return nil
	}
	return m.Members[index]
}

// IsRemoved reports whether the member has been decommissioned.
func (m *Member) IsRemoved() bool { return m.GetState() == MemberState_MEMBER_STATE_REMOVED }

// IsDecommissioning reports whether the member's replicas are being moved away.
func (m *Member) IsDecommissioning() bool {
	return m.GetState() == MemberState_MEMBER_STATE_DECOMMISSIONING
}

// HasBegunRemoval reports whether the member's decommission can no longer be cancelled.
func (m *Member) HasBegunRemoval() bool { return m.IsDecommissioning() && m.IsLeaving }

// NewRemovedError explains why nodeID cannot be a member.
func NewRemovedError(nodeID uint64) error {
	return fmt.Errorf("node %d was decommissioned, and its ID cannot be used again: join with a new ID and an empty data directory", nodeID)
}

// JoinError reports that a cluster refuses a node, and will until the node's flags or
// build change.
type JoinError struct {
	Cause error
}

func (e *JoinError) Error() string { return e.Cause.Error() }

func (e *JoinError) Unwrap() error { return e.Cause }
