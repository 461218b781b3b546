package history

import (
	"iter"
	"slices"
)

// addSet is a set of the adds of one key: the union of their tag bits.
type addSet int64

func (s addSet) contains(add addition) bool { return int64(s)&add.getTagBit() != 0 }

func (s addSet) includes(other addSet) bool { return s|other == s }

func (a addition) isBounded() bool { return a.Floor != nil || a.Ceiling != nil }

// allowsSum reports whether sum, which includes the add, is within its floor and ceiling.
func (a addition) allowsSum(sum int64) bool {
	return (a.Floor == nil || sum >= *a.Floor) && (a.Ceiling == nil || sum <= *a.Ceiling)
}

// selectCommittedAdds returns the committed adds of a key whose transactions satisfy accept.
func (c *checker) selectCommittedAdds(history *keyHistory, accept func(*Transaction) bool) (selected addSet) {
	for _, add := range history.adds {
		if c.isCommitted(add.transaction) && accept(add.transaction) {
			selected |= addSet(add.getTagBit())
		}
	}
	return selected
}

// selectPredecessors returns the adds that were acknowledged before the commit of add began.
func (c *checker) selectPredecessors(history *keyHistory, add addition) addSet {
	return c.selectCommittedAdds(history, func(other *Transaction) bool { return c.getAcknowledged(other) < add.transaction.CommitStart })
}

// listPrefixes yields, with its sum, each subset of candidates that has a serial order in which
// every add keeps its bounds and follows its getPredecessors. A key has few adds.
func listPrefixes(adds []addition, candidates addSet, getPredecessors func(addition) addSet) iter.Seq2[addSet, int64] {
	return func(yield func(addSet, int64) bool) {
		isVisited := map[addSet]bool{}
		var visit func(addSet, int64) (shouldContinue bool)
		visit = func(prefix addSet, sum int64) bool {
			if isVisited[prefix] = true; !yield(prefix, sum) {
				return false
			}
			for _, add := range adds {
				next := prefix | addSet(add.getTagBit())
				isNext := candidates.contains(add) && !isVisited[next] && add.allowsSum(sum+add.Delta) && prefix.includes(getPredecessors(add))
				if isNext && !visit(next, sum+add.Delta) {
					return false
				}
			}
			return true
		}
		visit(0, 0)
	}
}

// checkBounds requires a serial order of the committed adds of a key that agrees with real time
// and keeps all bounds. Each refused add must fail after a prefix of such an order.
func (c *checker) checkBounds(history *keyHistory) {
	if !slices.ContainsFunc(history.adds, addition.isBounded) {
		return
	}
	predecessors := map[addition]addSet{}
	for _, add := range history.adds {
		predecessors[add] = c.selectPredecessors(history, add)
	}
	// hasPrefix searches the orders of candidates for a prefix that satisfies accept.
	hasPrefix := func(candidates addSet, accept func(prefix addSet, sum int64) bool) bool {
		for prefix, sum := range listPrefixes(history.adds, candidates, func(add addition) addSet { return predecessors[add] }) {
			if accept(prefix, sum) {
				return true
			}
		}
		return false
	}
	committed := c.selectCommittedAdds(history, func(*Transaction) bool { return true })
	if !hasPrefix(committed, func(prefix addSet, _ int64) bool { return prefix == committed }) {
		c.addViolation(AnomalyCondition, "the committed adds of %q cross a floor or ceiling in every order that real time allows", history.key)
		return
	}
	for _, add := range history.adds {
		if !slices.Contains(add.transaction.FailedKeys, history.key) {
			continue
		}
		started := c.selectCommittedAdds(history, func(other *Transaction) bool { return other.CommitStart <= add.transaction.End })
		if !hasPrefix(started, func(prefix addSet, sum int64) bool {
			return prefix.includes(predecessors[add]) && !add.allowsSum(sum+add.Delta)
		}) {
			c.addViolation(AnomalyCondition, "the add of %d to %q by %s was refused, but kept its bounds throughout", add.Delta, history.key, add.transaction)
		}
	}
}

// checkObservedBounds requires an order of the adds that a read included which keeps their
// bounds. A snapshot need not see concurrent adds in real-time order.
func (c *checker) checkObservedBounds(observed observation, included addSet) {
	for prefix := range listPrefixes(observed.history.adds, included, func(addition) addSet { return 0 }) {
		if prefix == included {
			return
		}
	}
	c.addViolation(AnomalyCondition, "%s, whose adds cross a floor or ceiling in every order", observed)
}
