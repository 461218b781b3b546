package escrow

import (
	"math"

	"github.com/handoffdb/handoffdb/api"
)

// Addition is what the Adds of one transaction do to one key: they add delta, and succeed
// exactly if the value before them is in [lowest, highest].
//
// Invariant: lowest <= highest, and adding delta to either does not overflow.
type Addition struct{ delta, lowest, highest int64 }

// NewAddition returns the Addition of the mutation add, or false if add fails on every value.
func NewAddition(add *api.Mutation) (addition Addition, ok bool) {
	floor, ceiling := getSumRange(add.Delta)
	if add.Floor != nil {
		floor = max(floor, *add.Floor)
	}
	if add.Ceiling != nil {
		ceiling = min(ceiling, *add.Ceiling)
	}
	return Addition{add.Delta, floor - add.Delta, ceiling - add.Delta}, floor <= ceiling
}

// getSumRange returns the sums that adding delta to an int64 can give without an overflow.
func getSumRange(delta int64) (lowest, highest int64) {
	return math.MinInt64 + max(delta, 0), math.MaxInt64 + min(delta, 0)
}

// Combine returns one Add that has the effect of first and then second, and that fails on
// the same values. It returns nil if those are all values, or if the total delta overflows.
func Combine(first, second *api.Mutation) *api.Mutation {
	a, isFirstValid := NewAddition(first)
	b, isSecondValid := NewAddition(second)
	// These bound the value between the two.
	lowest, highest := max(a.lowest+a.delta, b.lowest), min(a.highest+a.delta, b.highest)
	delta := a.delta + b.delta
	if !isFirstValid || !isSecondValid || lowest > highest || (delta < a.delta) != (b.delta < 0) {
		return nil
	}
	combined := &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_ADD, Key: first.Key, Delta: delta}
	impliedFloor, impliedCeiling := getSumRange(delta)
	if floor := lowest + b.delta; floor > impliedFloor {
		combined.Floor = &floor
	}
	if ceiling := highest + b.delta; ceiling < impliedCeiling {
		combined.Ceiling = &ceiling
	}
	return combined
}
