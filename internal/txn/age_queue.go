package txn

import (
	"slices"
	"sort"
)

// ageQueue orders the work of transactions by their age, and that of one transaction by arrival.
type ageQueue[T any] []agedWork[T]

type agedWork[T any] struct {
	transaction *transaction
	work        T
}

func (q *ageQueue[T]) addWork(c *transaction, work T) {
	index := sort.Search(len(*q), func(index int) bool { return c.IsOlderThan(&(*q)[index].transaction.Owner) })
	*q = slices.Insert(*q, index, agedWork[T]{c, work})
}

// takeOldest requires that q is not empty.
func (q *ageQueue[T]) takeOldest() T {
	work := (*q)[0].work
	*q = slices.Delete(*q, 0, 1)
	return work
}
