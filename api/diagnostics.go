package api

import (
	"bytes"
	"cmp"
	"slices"
)

const (
	// MaxDiagnosticsLimit bounds GetNodeStatus.DiagnosticsLimit.
	MaxDiagnosticsLimit = 100
	// MaxClientNameBytes bounds each part of a client's description that the client chooses.
	MaxClientNameBytes = 128
	// SlowDiskPrefix begins a NodeStatus.Degradation that the disk causes.
	SlowDiskPrefix = "disk is slow"
	// StarvedPrefix begins a NodeStatus.Degradation that a lack of CPU time causes.
	StarvedPrefix = "CPU is contended or throttled"
)

// AddCounts adds the waits of other to k.
func (k *ContendedKey) AddCounts(other *ContendedKey) {
	k.WaitCount += other.WaitCount
	k.WaitUs += other.WaitUs
	k.RefusalCount += other.RefusalCount
	k.TurnCount += other.TurnCount
	k.TurnUs += other.TurnUs
	k.PeriodUs += other.PeriodUs
}

// MergeContendedKeys returns a new sum for each distinct key of keys: at most limit, longest wait first.
func MergeContendedKeys(keys []*ContendedKey, limit int) (merged []*ContendedKey) {
	sums := make(map[string]*ContendedKey, len(keys))
	for _, key := range keys {
		sum := sums[string(key.Key)]
		if sum == nil {
			sum = &ContendedKey{Key: key.Key}
			sums[string(key.Key)], merged = sum, append(merged, sum)
		}
		sum.PartitionId = key.PartitionId
		sum.AddCounts(key)
	}
	slices.SortFunc(merged, func(a, b *ContendedKey) int {
		return cmp.Or(cmp.Compare(b.WaitUs, a.WaitUs), cmp.Compare(b.WaitCount, a.WaitCount), bytes.Compare(a.Key, b.Key))
	})
	return merged[:min(limit, len(merged))]
}

// MergeDiagnostics combines those of several loops or nodes, of which some may be nil. It keeps
// limit elements of each list, and the blockers of the waiters that it keeps.
func MergeDiagnostics(parts []*Diagnostics, limit int) *Diagnostics {
	merged := &Diagnostics{}
	for _, part := range parts {
		merged.ContendedKeys = append(merged.ContendedKeys, part.GetContendedKeys()...)
		merged.Waiters = append(merged.Waiters, part.GetWaiters()...)
		merged.Holders = append(merged.Holders, part.GetHolders()...)
		merged.SlowTransactions = append(merged.SlowTransactions, part.GetSlowTransactions()...)
		merged.FeedLags = append(merged.FeedLags, part.GetFeedLags()...)
		if part.GetBusiestKey().GetRequestsPerSecond() > merged.BusiestKey.GetRequestsPerSecond() {
			merged.BusiestKey = part.BusiestKey
		}
		merged.Saturation = max(merged.Saturation, part.GetSaturation())
		merged.MemoryFull = merged.MemoryFull || part.GetMemoryFull()
	}
	merged.ContendedKeys = MergeContendedKeys(merged.ContendedKeys, limit)
	merged.Waiters = keepHighest(merged.Waiters, limit, (*TransactionInfo).GetWaitUs)
	merged.SlowTransactions = keepHighest(merged.SlowTransactions, limit, func(slow *SlowTransaction) int64 { return -slow.AgeUs })
	slices.SortStableFunc(merged.Holders, func(a, b *TransactionInfo) int {
		return cmp.Or(cmp.Compare(min(b.BlockedCount, 1), min(a.BlockedCount, 1)), cmp.Compare(b.IdleUs, a.IdleUs))
	})
	if len(merged.Holders) > limit {
		blockers := slices.DeleteFunc(merged.Holders[limit:], func(holder *TransactionInfo) bool {
			return !slices.ContainsFunc(merged.Waiters, holder.IsBlocking)
		})
		merged.Holders = merged.Holders[:limit+len(blockers)]
	}
	return merged
}

func keepHighest[T any](elements []T, limit int, getRank func(T) int64) []T {
	slices.SortStableFunc(elements, func(a, b T) int { return cmp.Compare(getRank(b), getRank(a)) })
	return elements[:min(limit, len(elements))]
}

// IsBlocking reports whether waiter waits for a lock of t.
func (t *TransactionInfo) IsBlocking(waiter *TransactionInfo) bool {
	return t.PartitionId == waiter.PartitionId && slices.ContainsFunc(waiter.BlockerIds, func(id []byte) bool { return bytes.Equal(id, t.Id) })
}
