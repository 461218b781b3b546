package history

import (
	"fmt"
	"slices"
)

// observation is what a transaction learned about one key.
type observation struct {
	reader  *Transaction
	history *keyHistory
	value   string
	// isNegated means that the key held anything but value.
	isNegated bool
	returned  Tick
	// earlier holds the reader's operations before the observation.
	earlier []Operation
}

func (o observation) matches(value string) bool { return (value == o.value) != o.isNegated }

func (o observation) String() string {
	state := fmt.Sprintf("%q", o.value)
	if o.value == "" {
		state = "absent"
	}
	if o.isNegated {
		state = "not " + state
	}
	return fmt.Sprintf("%s found %q %s", o.reader, o.history.key, state)
}

func (c *checker) checkOperations(transaction *Transaction) {
	for index := range transaction.Operations {
		operation := &transaction.Operations[index]
		observed := observation{
			reader: transaction, history: c.keys[operation.Key], value: operation.Value,
			returned: operation.Returned, earlier: transaction.Operations[:index],
		}
		switch operation.Kind {
		case OperationGet:
			c.checkObservation(observed)
		case OperationScan:
			c.checkScan(operation, observed)
		case OperationRequire, OperationRequirePresent:
			observed.returned = c.getAcknowledged(transaction)
			observed.isNegated = operation.Kind == OperationRequirePresent
			if c.isCommitted(transaction) {
				c.checkObservation(observed)
			} else if hasPassed := slices.Contains(transaction.PassedKeys, operation.Key); hasPassed || slices.Contains(transaction.FailedKeys, operation.Key) {
				c.checkReportedCondition(observed, hasPassed)
			}
		}
	}
}

// checkScan treats a scan as a read of every key in its range, absent ones too.
func (c *checker) checkScan(scan *Operation, observed observation) {
	rows := scan.Rows
	for _, history := range c.listKeysInRange(scan.Key, scan.End) {
		observed.history, observed.value = history, ""
		if len(rows) > 0 && rows[0].Key == history.key {
			observed.value, rows = rows[0].Value, rows[1:]
		}
		c.checkObservation(observed)
	}
	if len(rows) > 0 {
		c.addViolation(AnomalyMalformedScan, "%s scanned [%q, %q) and received %q out of range, out of order or twice",
			observed.reader, scan.Key, scan.End, rows[0].Key)
	}
}

// findLastWrite returns the last write of key in operations, or nil.
func findLastWrite(operations []Operation, key string) *Operation {
	for index := len(operations) - 1; index >= 0; index-- {
		if operation := &operations[index]; operation.Kind == OperationWrite && operation.Key == key {
			return operation
		}
	}
	return nil
}

func (c *checker) checkObservation(observed observation) {
	if len(observed.history.adds) > 0 {
		c.checkCounterRead(observed)
		return
	}
	if write := findLastWrite(observed.earlier, observed.history.key); write != nil {
		if !observed.matches(write.Value) {
			c.addViolation(AnomalyOwnWrite, "%s after it wrote %q", observed, write.Value)
		}
		return
	}
	switch {
	case !observed.matchesEarlierVersion():
		c.explainImpossibleRead(observed)
	case c.isCommitted(observed.reader):
		c.checkCommittedRead(observed)
	}
}

// matchesEarlierVersion reports whether the observed state could have been
// committed when the read returned. That much holds even if the reader aborts.
func (o observation) matchesEarlierVersion() bool {
	_, limit := o.history.findVisibleVersions(o.reader.Start, o.returned)
	for _, candidate := range slices.Backward(o.history.versions[:limit]) {
		if o.matches(candidate.value) {
			return true
		}
	}
	return false
}

// checkCommittedRead orders the reader after the first version that it may have
// read, before the successor of the last, and outside each run of other
// versions between them. The reader may serialize after its read has returned,
// because a rebuild accepts a key that has become absent again.
func (c *checker) checkCommittedRead(observed observation) {
	history, reader := observed.history, observed.reader
	first, limit := history.findVisibleVersions(reader.Start, c.getAcknowledged(reader))
	isOverwritten := findLastWrite(reader.Operations, history.key) != nil
	if isOverwritten {
		// The reader's own version directly follows the one that it read.
		for index := first; index < limit; index++ {
			if history.getWriter(index+1) == reader && observed.matches(history.versions[index].value) {
				return
			}
		}
	}
	if reader.Opened != 0 {
		_, openLimit := history.findVisibleVersions(reader.Start, reader.Opened)
		isMatch := func(candidate version) bool { return observed.matches(candidate.value) }
		if index := slices.IndexFunc(history.versions[first:limit], isMatch); index >= 0 && first+index >= openLimit {
			c.reportLaterCommit(observed, history.getWriter(openLimit))
			return
		}
		limit = openLimit
	}
	previous := -1
	for index := first; index < limit; index++ {
		if !observed.matches(history.versions[index].value) || history.getWriter(index) == reader {
			continue
		}
		if previous < 0 {
			c.graph.addEdge(history.getWriter(index), reader, edgeWriteRead, history)
		} else if previous < index-1 {
			c.graph.addExclusion(reader, history.getWriter(previous+1), history.getWriter(index), history)
		}
		previous = index
	}
	switch {
	case previous < 0:
		c.explainImpossibleRead(observed)
	case isOverwritten:
		c.addViolation(AnomalyLostUpdate, "%s and overwrote a different version", observed)
	default:
		c.graph.addEdge(reader, history.getWriter(previous+1), edgeReadWrite, history)
	}
}

func (c *checker) reportLaterCommit(observed observation, writer *Transaction) {
	c.addViolation(AnomalyLaterCommit, "%s, although it was opened before the commit of %s began", observed, writer)
}

// checkReportedCondition ends the interval with the commit call. One participant may
// evaluate a condition after a status query has already reported the abort.
func (c *checker) checkReportedCondition(required observation, hasPassed bool) {
	if findLastWrite(required.earlier, required.history.key) != nil {
		return
	}
	first, limit := required.history.findVisibleVersions(required.reader.Start, required.reader.End)
	for index := first; index < limit; index++ {
		if required.matches(required.history.versions[index].value) == hasPassed {
			return
		}
	}
	c.addViolation(AnomalyCondition, "the condition of %s on %q was reported as %t, but was %t throughout",
		required.reader, required.history.key, hasPassed, !hasPassed)
}

// explainImpossibleRead classifies an observation that matches no visible
// version. It takes time linear in the history.
func (c *checker) explainImpossibleRead(observed observation) {
	if c.isReportFull() {
		return
	}
	history := observed.history
	first, _ := history.findVisibleVersions(observed.reader.Start, observed.returned)
	for index := first - 1; index >= 0; index-- {
		if observed.matches(history.versions[index].value) {
			c.addViolation(AnomalyStaleRead, "%s, but %s was acknowledged before it began and wrote %q",
				observed, history.getWriter(first), history.versions[first].value)
			return
		}
	}
	if observed.isNegated {
		c.addViolation(AnomalyCondition, "%s, but no such version was committed by then", observed)
		return
	}
	for _, writer := range c.transactions {
		for _, write := range writer.Operations {
			if write.Kind != OperationWrite || write.Key != history.key || write.Value != observed.value {
				continue
			}
			switch {
			case !c.isCommitted(writer):
				c.addViolation(AnomalyAbortedRead, "%s, written by the aborted %s", observed, writer)
			case findLastWrite(writer.Operations, history.key).Value != write.Value:
				c.addViolation(AnomalyIntermediateRead, "%s, which %s overwrote before it committed", observed, writer)
			default:
				c.addViolation(AnomalyUncommittedRead, "%s before %s could have committed", observed, writer)
			}
			return
		}
	}
	c.addViolation(AnomalyUnwrittenValue, "%s, which no transaction wrote", observed)
}
