package diagnosis

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// minBlockingDuration is how long a holder is idle, or keeps others waiting, before it is a finding.
	minBlockingDuration = time.Second
	// A key is hot if it has passed from one waiter to the next for minHotDuration, and
	// for 1/hotPeriodDivisor of the time in which it had any. Waiters behind one holder do not count.
	minHotDuration   = 500 * time.Millisecond
	hotPeriodDivisor = 3
)

func findHotKeys(parts []*api.Diagnostics) (findings []Finding) {
	var keys []*api.ContendedKey
	for _, part := range parts {
		keys = append(keys, part.GetContendedKeys()...)
	}
	for _, key := range api.MergeContendedKeys(keys, len(keys)) {
		if key.TurnUs < max(minHotDuration.Microseconds(), key.PeriodUs/hotPeriodDivisor) {
			continue
		}
		findings = append(findings, Finding{
			Kind: HotKey, Key: key.Key, PartitionIDs: []uint64{key.PartitionId},
			Summary: fmt.Sprintf("Key %q on partition %d is hot: in the last seconds, %d transactions waited for it, for %v on average, and %d of them were refused. Each holds it for about %v.",
				key.Key, key.PartitionId, key.WaitCount, GetMeanWait(key), key.RefusalCount, ConvertMicroseconds(key.TurnUs/int64(max(key.TurnCount, 1)))),
			Remedy: "Change it with Add, which runs concurrently, or lock it later, or divide it into several keys.",
		})
	}
	return findings
}

// GetMeanWait returns the mean time for which transactions have waited for key.
func GetMeanWait(key *api.ContendedKey) time.Duration {
	return ConvertMicroseconds(key.WaitUs / int64(max(key.WaitCount, 1)))
}

// findLockHolders returns one finding for each transaction at the head of a lasting wait.
func findLockHolders(parts []*api.Diagnostics) (findings []Finding) {
	// A transaction that waits on one partition is idle on all others, and not the cause.
	isExcluded := map[string]bool{}
	for _, part := range parts {
		for _, waiter := range part.GetWaiters() {
			isExcluded[string(waiter.Id)] = true
		}
	}
	for _, part := range parts {
		for _, holder := range part.GetHolders() {
			if finding := checkHolder(holder, part.Waiters); finding != nil && !isExcluded[string(holder.Id)] && holder.WaitUs == 0 {
				findings, isExcluded[string(holder.Id)] = append(findings, *finding), true
			}
		}
	}
	slices.SortStableFunc(findings, func(a, b Finding) int { return cmp.Compare(b.Holder.IdleUs, a.Holder.IdleUs) })
	return findings
}

// checkHolder takes waiters with the longest wait first.
func checkHolder(holder *api.TransactionInfo, waiters []*api.TransactionInfo) *Finding {
	key, waiterCount := holder.BlockedKey, uint32(0)
	for _, waiter := range waiters {
		if holder.IsBlocking(waiter) {
			if waiterCount++; waiterCount == 1 {
				key = waiter.AwaitedKey
			}
		}
	}
	blockedCount, idleTime := max(holder.BlockedCount, waiterCount), ConvertMicroseconds(holder.IdleUs)
	id := fmt.Sprintf("%x", holder.Id)
	subject := "Transaction " + id
	if holder.Client != "" {
		subject += fmt.Sprintf(" of client %q", holder.Client)
	}
	finding := &Finding{
		Kind: SlowLockHolder, Key: key, Holder: holder, PartitionIDs: []uint64{holder.PartitionId},
		Summary: fmt.Sprintf("%s locks key %q on partition %d, and has blocked %d request(s).", subject, key, holder.PartitionId, blockedCount),
		Remedy:  fmt.Sprintf(`Make the client end it, or abort it with "handoffdb txn status %s".`, id),
	}
	switch {
	case blockedCount == 0:
		return nil
	case idleTime >= minBlockingDuration && holder.State == "prepared":
		finding.Summary += fmt.Sprintf(" It has been prepared for %v, and waits for another of its partitions.", idleTime)
		finding.Remedy = "It ends once all its partitions are available."
	case idleTime >= minBlockingDuration:
		finding.Kind = AbandonedLockHolder
		finding.Summary += fmt.Sprintf(" It has been idle there for %v.", idleTime)
	case waiterCount > 0 && holder.BlockingUs >= minBlockingDuration.Microseconds():
		finding.Summary += fmt.Sprintf(" It is still running, %v after it first did so.", ConvertMicroseconds(holder.BlockingUs))
	default:
		return nil
	}
	return finding
}
