package history

import (
	"cmp"
	"slices"
	"strconv"
)

// addition is an Add operation and its transaction.
type addition struct {
	transaction *Transaction
	*Operation
}

// getTagBit returns the lowest set bit of the delta, which identifies the
// addition within a sum.
func (a addition) getTagBit() int64 { return a.Delta & -a.Delta }

func (c *checker) orderAdds(history *keyHistory) {
	slices.SortFunc(history.adds, func(a, b addition) int { return cmp.Compare(a.getTagBit(), b.getTagBit()) })
}

// checkCounterRead decomposes a sum into the additions that it includes. The
// reader follows those and precedes all others.
func (c *checker) checkCounterRead(observed observation) {
	history, reader := observed.history, observed.reader
	sum, err := strconv.ParseInt(cmp.Or(observed.value, "0"), 10, 64)
	if err != nil {
		c.addViolation(AnomalyUnwrittenValue, "%s, expected an integer", observed)
		return
	}
	remainder, included := sum, addSet(0)
	for _, add := range history.adds {
		isIncluded := remainder&add.getTagBit() != 0
		if isIncluded {
			remainder, included = remainder-add.Delta, included|addSet(add.getTagBit())
		}
		switch {
		case add.transaction == reader:
			if isIncluded {
				c.addViolation(AnomalyUncommittedRead, "%s, which includes its own later add", observed)
			}
		case isIncluded && !c.isCommitted(add.transaction):
			c.addViolation(AnomalyAbortedRead, "%s, which includes the add of the aborted %s", observed, add.transaction)
		case isIncluded && add.transaction.CommitStart > observed.returned:
			c.addViolation(AnomalyUncommittedRead, "%s before %s could have committed", observed, add.transaction)
		case isIncluded && reader.Opened != 0 && reader.Opened < add.transaction.CommitStart:
			c.reportLaterCommit(observed, add.transaction)
		case !c.isCommitted(reader) || !c.isCommitted(add.transaction):
		case isIncluded:
			c.graph.addEdge(add.transaction, reader, edgeWriteRead, history)
		case c.getAcknowledged(add.transaction) < reader.Start:
			c.addViolation(AnomalyStaleRead, "%s, which lacks the add of %d by %s, acknowledged before it began",
				observed, add.Delta, add.transaction)
		default:
			c.graph.addEdge(reader, add.transaction, edgeReadWrite, history)
		}
	}
	if remainder != 0 {
		c.addViolation(AnomalyCounter, "%s, which is not a sum of distinct deltas", observed)
	} else {
		c.checkObservedBounds(observed, included)
	}
}
