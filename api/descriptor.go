package api

import (
	"bytes"
	fmt "fmt"
	"slices"
)

// IsBeforeEnd reports whether key is below end. An empty end is unbounded.
func IsBeforeEnd(key, end []byte) bool {
	return len(end) == 0 || bytes.Compare(key, end) < 0
}

// IsInRange reports whether key is in [start, end). An empty end is unbounded.
func IsInRange(key, start, end []byte) bool {
	return bytes.Compare(start, key) <= 0 && IsBeforeEnd(key, end)
}

// ContainsKey reports whether key is inside the partition's range.
func (d *Descriptor) ContainsKey(key []byte) bool {
	return IsInRange(key, d.Start, d.End)
}

// ContainsRange reports whether the range of other is inside the partition's.
func (d *Descriptor) ContainsRange(other *Descriptor) bool {
	return d.ContainsKey(other.Start) && (len(d.End) == 0 || len(other.End) > 0 && bytes.Compare(other.End, d.End) <= 0)
}

// ExpectsVoteOf reports whether nodeID is a voter, or becomes one again as soon as it returns.
func (d *Descriptor) ExpectsVoteOf(nodeID uint64) bool {
	return d.HasVoter(nodeID) || d.HasDemoted(nodeID)
}

// IsCoveredBy reports whether each key of the partition's range is in one of ranges.
func (d *Descriptor) IsCoveredBy(ranges []*Descriptor) bool {
	nextKey := d.Start
	for _, other := range slices.SortedFunc(slices.Values(ranges), func(a, b *Descriptor) int { return bytes.Compare(a.Start, b.Start) }) {
		if other.ContainsKey(nextKey) {
			if nextKey = other.End; len(nextKey) == 0 || !d.ContainsKey(nextKey) {
				return true
			}
		}
	}
	return false
}

// Overlaps reports whether [start, end) intersects the partition's range.
func (d *Descriptor) Overlaps(start, end []byte) bool {
	return IsBeforeEnd(d.Start, end) && IsBeforeEnd(start, d.End)
}

// ClampRange returns the part of [start, end) inside the partition's range.
// The two must overlap.
func (d *Descriptor) ClampRange(start, end []byte) (clampedStart, clampedEnd []byte) {
	if bytes.Compare(start, d.Start) < 0 {
		start = d.Start
	}
	if len(d.End) > 0 && IsBeforeEnd(d.End, end) {
		end = d.End
	}
	return start, end
}

// ListReplicas returns the node IDs of the voters, then of the learners.
func (d *Descriptor) ListReplicas() []uint64 {
	return slices.Concat(d.GetVoters(), d.GetLearners())
}

// HasVoter reports whether nodeID is a voter.
func (d *Descriptor) HasVoter(nodeID uint64) bool { return slices.Contains(d.GetVoters(), nodeID) }

// HasReplica reports whether nodeID is a voter or a learner.
func (d *Descriptor) HasReplica(nodeID uint64) bool {
	return d.HasVoter(nodeID) || slices.Contains(d.GetLearners(), nodeID)
}

// HasDemoted reports whether nodeID is a learner that was a voter before.
func (d *Descriptor) HasDemoted(nodeID uint64) bool { return slices.Contains(d.GetDemoted(), nodeID) }

// IsJoint reports whether the quorum is that of both the old and the new voters of a move.
func (d *Descriptor) IsJoint() bool { return d.GetIncoming() != 0 || d.HasJointResize() }

// HasQuorum reports whether the voters that satisfy isCounted can elect a leader and commit.
func (d *Descriptor) HasQuorum(isCounted func(nodeID uint64) bool) bool {
	if d.HasJointResize() && !(&Descriptor{Voters: d.ListUnresizedVoters()}).HasQuorum(isCounted) {
		return false
	}
	if d.GetIncoming() != 0 {
		return d.HasMajorityAfterRemoval(d.Incoming, isCounted) && d.HasMajorityAfterRemoval(d.Leaving, isCounted)
	}
	return d.HasMajorityAfterRemoval(0, isCounted)
}

// HasMajorityAfterRemoval reports whether more than half of the voters other than removedID satisfy isCounted.
func (d *Descriptor) HasMajorityAfterRemoval(removedID uint64, isCounted func(nodeID uint64) bool) bool {
	margin := 0
	for _, id := range d.GetVoters() {
		switch {
		case id == removedID:
		case isCounted(id):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

// GetKeySuccessor returns the smallest key above key.
func GetKeySuccessor(key []byte) []byte { return slices.Concat(key, []byte{0}) }

// FormatPartitionName returns the name of a partition in a sentence.
func FormatPartitionName(partitionID uint64) string {
	if partitionID == MetadataPartitionID {
		return "the metadata partition"
	}
	return fmt.Sprintf("partition %d", partitionID)
}
