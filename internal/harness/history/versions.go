package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// version is a committed state of a key.
type version struct {
	// writer is nil for the initial, absent version.
	writer *Transaction
	number int64
	value  string
	// The version is not visible before createdAfter, and is overwritten before
	// replacedBefore. Both increase along keyHistory.versions.
	createdAfter, replacedBefore Tick
}

// keyHistory holds every write of one key.
type keyHistory struct {
	key string
	// versions holds the initial version, then the committed ones in order.
	versions []version
	// adds holds committed and aborted adds, ordered by lowest set bit.
	adds []addition
}

func (c *checker) getKeyHistory(key string) *keyHistory {
	history := c.keys[key]
	if history == nil {
		history = &keyHistory{key: key, versions: []version{{number: math.MinInt64}}}
		c.keys[key] = history
		c.sortedKeys = append(c.sortedKeys, history)
	}
	return history
}

// buildKeyHistories indexes every key that is written, required or returned.
func (c *checker) buildKeyHistories() {
	for _, transaction := range c.transactions {
		for index := range transaction.Operations {
			c.indexOperation(transaction, &transaction.Operations[index])
		}
	}
	slices.SortFunc(c.sortedKeys, func(a, b *keyHistory) int { return cmp.Compare(a.key, b.key) })
	for _, history := range c.sortedKeys {
		c.orderVersions(history)
		c.orderAdds(history)
	}
}

func (c *checker) indexOperation(transaction *Transaction, operation *Operation) {
	if operation.Kind == OperationScan {
		for _, row := range operation.Rows {
			c.getKeyHistory(row.Key)
		}
		return
	}
	history := c.getKeyHistory(operation.Key)
	switch {
	case operation.Kind == OperationAdd:
		history.adds = append(history.adds, addition{transaction, operation})
	case operation.Kind == OperationWrite && c.isCommitted(transaction):
		if last := len(history.versions) - 1; history.versions[last].writer == transaction {
			history.versions = history.versions[:last]
		}
		history.versions = append(history.versions, version{writer: transaction, number: operation.Version, value: operation.Value})
	}
}

func (c *checker) orderVersions(history *keyHistory) {
	versions := history.versions
	slices.SortStableFunc(versions, func(a, b version) int { return cmp.Compare(a.number, b.number) })
	for index := 1; index < len(versions); index++ {
		previous, current := &versions[index-1], &versions[index]
		if previous.number == current.number {
			c.addViolation(AnomalyLostUpdate, "%s and %s both committed version %d of %q",
				previous.writer, current.writer, current.number, history.key)
		}
		current.createdAfter = max(previous.createdAfter, current.writer.CommitStart)
		c.graph.addEdge(previous.writer, current.writer, edgeWriteWrite, history)
	}
	versions[len(versions)-1].replacedBefore = math.MaxInt64
	for index := len(versions) - 2; index >= 0; index-- {
		next := versions[index+1]
		versions[index].replacedBefore = min(next.replacedBefore, c.getAcknowledged(next.writer))
	}
}

// findVisibleVersions returns the indexes [first, limit) of the versions that may
// have been current between start and end.
func (h *keyHistory) findVisibleVersions(start, end Tick) (first, limit int) {
	first = sort.Search(len(h.versions), func(index int) bool { return h.versions[index].replacedBefore > start })
	limit = sort.Search(len(h.versions), func(index int) bool { return h.versions[index].createdAfter > end })
	return first, limit
}

// getWriter returns the writer of the version at index, or nil past the last.
func (h *keyHistory) getWriter(index int) *Transaction {
	if index == len(h.versions) {
		return nil
	}
	return h.versions[index].writer
}

// listKeysInRange returns the keys in [start, end).
func (c *checker) listKeysInRange(start, end string) []*keyHistory {
	findIndex := func(key string) int {
		return sort.Search(len(c.sortedKeys), func(index int) bool { return c.sortedKeys[index].key >= key })
	}
	return c.sortedKeys[findIndex(start):findIndex(end)]
}
