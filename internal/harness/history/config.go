package history

import (
	"fmt"
	"slices"
	"time"
)

// The keys under each prefix, in key order:
//
//	a/GROUP/r/INDEX         registers, which any worker overwrites after reading them
//	a/GROUP/s/WORKER.INDEX  slots, which one worker inserts and deletes without reading
//	b/WORKER/INDEX          rows of one worker's large write sets
//	c/NUMBER                counters, each of which receives addsPerCounter adds
//	t/NUMBER                tickets, which several workers try to insert once
const (
	// groupCount and registersPerGroup are small so that transactions conflict.
	groupCount        = 3
	registersPerGroup = 3
	slotsPerWorker    = 2
	// bulkRowCount is the number of rows that share Config.LargeWriteBytes.
	bulkRowCount = 12
	// rangeEnd follows every character of a generated key.
	rangeEnd = "~"
)

// Config shapes a Workload.
type Config struct {
	Seed        uint64
	WorkerCount int
	// Prefixes hold all keys that the workload reads or writes. They must be
	// unused, and none may be a prefix of another.
	Prefixes []string
	// ThinkTime is the longest pause between two statements.
	ThinkTime time.Duration
	// TransactionTimeout bounds each transaction, read and status query.
	TransactionTimeout time.Duration
	// LargeWriteBytes is the size of an occasional large write set, or 0 for none.
	LargeWriteBytes int
}

// DefaultConfig returns a configuration whose transactions outlast a failover,
// spill on a server with default settings and scan more than one page.
func DefaultConfig() Config {
	return Config{
		WorkerCount:        8,
		Prefixes:           []string{"history/0/", "history/1/"},
		ThinkTime:          100 * time.Millisecond,
		TransactionTimeout: 3 * time.Second,
		LargeWriteBytes:    3 << 20,
	}
}

// ListSplitKeys returns up to count sorted keys that spread the workload's
// transactions and scans over partitions.
func (c Config) ListSplitKeys(count int) [][]byte {
	var candidates []string
	for _, prefix := range c.Prefixes {
		for index := range groupCount {
			group := formatGroup(prefix, index)
			candidates = append(candidates, formatRegister(group, 1), formatSlot(group, c.WorkerCount/2, 0))
		}
		candidates = append(candidates, formatBulkRow(prefix, 0, bulkRowCount/2), prefix+"c/", prefix+"t/")
	}
	slices.Sort(candidates)
	keys := make([][]byte, min(count, len(candidates)))
	for index := range keys {
		keys[index] = []byte(candidates[(index+1)*len(candidates)/(len(keys)+1)])
	}
	return keys
}

func formatGroup(prefix string, index int) string { return fmt.Sprintf("%sa/%d/", prefix, index) }

func formatRegister(group string, index int) string { return fmt.Sprintf("%sr/%d", group, index) }

func formatSlot(group string, workerIndex, index int) string {
	return fmt.Sprintf("%ss/%03d.%d", group, workerIndex, index)
}

func formatBulkRow(prefix string, workerIndex, index int) string {
	return fmt.Sprintf("%sb/%03d/%02d", prefix, workerIndex, index)
}

func formatCounter(prefix string, number int) string { return fmt.Sprintf("%sc/%07d", prefix, number) }

func formatTicket(prefix string, number int) string { return fmt.Sprintf("%st/%07d", prefix, number) }
