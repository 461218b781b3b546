// Package purge tells every node which partitions will never again ask for the outcomes
// of old transactions. See journal/outcomes.md.
//
// Each replica states a timestamp before which nothing is or will be prepared in its partition.
// The nodes form a tree, which merges these statements on the way up and returns the result
// on the way down. A statement stays true, so a lost, late or repeated message, a wrong
// clock or a second root can only keep outcomes longer.
//
// Each node has up to four children. In each step of 1/128 of the retention, a node sends its
// parent the lowest timestamp of its subtree, and the changes in the set of partitions that have
// reached it. The reply holds the root's Summary. A node whose parent does not reply tries the
// nodes with lower IDs, and then the next three.
//
// A partition whose timestamp stays behind the highest expiry timestamp, without progress for
// eight steps, is left out of the set, and is silent. Package retention keeps the commits that
// name it, and deletes the others.
package purge

import (
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Summary is a decoded peerpb.PurgeSummary. It is immutable once shared.
type Summary struct {
	// MaxExpiryTimestamp is the start time before which some partition has expired outcomes.
	MaxExpiryTimestamp int64
	// MaxClock is the highest clock of any partition.
	MaxClock int64
	// ResolvedBefore is a timestamp that all of partitionIDs have reached. Any other partition is silent.
	ResolvedBefore int64
	partitionIDs   idSet
}

// DecodeSummary decodes a message without a base.
func DecodeSummary(message *peerpb.PurgeSummary) *Summary {
	return &Summary{message.MaxExpiryTimestamp, message.MaxClock, message.ResolvedBefore, decodeIDSet(message.RunLengths)}
}

// encodeChanges lists the partitions that differ from base, which may be empty.
func (s *Summary) encodeChanges(base idSet) *peerpb.PurgeSummary {
	return &peerpb.PurgeSummary{
		MaxExpiryTimestamp: s.MaxExpiryTimestamp, MaxClock: s.MaxClock, ResolvedBefore: s.ResolvedBefore,
		RunLengths: toggleIDs(base, s.partitionIDs).encode(), BaseDigest: base.getDigest(),
	}
}

// IsSilent reports whether ResolvedBefore says nothing about partitionID.
func (s *Summary) IsSilent(partitionID uint64) bool { return !s.partitionIDs.containsID(partitionID) }

// MayAsk reports whether a transaction that has committed at timestamp may still be prepared on
// partitionID. A commit's timestamp is the highest of its prepare records.
func (s *Summary) MayAsk(partitionID uint64, timestamp int64) bool {
	return timestamp >= s.ResolvedBefore || s.IsSilent(partitionID)
}

// mergeSummaries lists the partitions of all summaries, at their lowest ResolvedBefore.
func mergeSummaries(summaries []*Summary) *Summary {
	merged, sets := &Summary{}, []idSet(nil)
	for _, s := range summaries {
		merged.MaxExpiryTimestamp, merged.MaxClock = max(merged.MaxExpiryTimestamp, s.MaxExpiryTimestamp), max(merged.MaxClock, s.MaxClock)
		if len(s.partitionIDs) == 0 {
			continue
		}
		if len(sets) == 0 || s.ResolvedBefore < merged.ResolvedBefore {
			merged.ResolvedBefore = s.ResolvedBefore
		}
		sets = append(sets, s.partitionIDs)
	}
	merged.partitionIDs = uniteSets(sets)
	return merged
}
