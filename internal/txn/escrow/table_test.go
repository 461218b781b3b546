package escrow

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

var testKey = []byte("a")

// drawInteger favors small numbers and the ends of the 64-bit range.
func drawInteger(random *rand.Rand) int64 {
	offsets := []int64{0, 0, 0, 0, 0, math.MaxInt64, math.MaxInt64 / 2, math.MinInt64 / 2}
	return offsets[random.IntN(len(offsets))] + random.Int64N(21) - 10
}

func drawAdd(random *rand.Rand) *api.Mutation {
	add := &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_ADD, Key: testKey, Delta: drawInteger(random)}
	if random.IntN(2) == 0 {
		add.Floor = new(drawInteger(random) - 10)
	}
	if random.IntN(2) == 0 {
		add.Ceiling = new(drawInteger(random) + 10)
	}
	return add
}

// applyAdds is the reference for the serial execution of adds.
func applyAdds(value int64, adds ...*api.Mutation) (sum int64, ok bool) {
	for _, add := range adds {
		exact := new(big.Int).Add(big.NewInt(value), big.NewInt(add.Delta))
		if value = exact.Int64(); !exact.IsInt64() || add.Floor != nil && value < *add.Floor || add.Ceiling != nil && value > *add.Ceiling {
			return 0, false
		}
	}
	return value, true
}

// succeedsInEveryOrder executes all orders of all subsets of adds.
func succeedsInEveryOrder(value int64, adds []*api.Mutation) bool {
	for index, add := range adds {
		if sum, ok := applyAdds(value, add); !ok || !succeedsInEveryOrder(sum, slices.Delete(slices.Clone(adds), index, index+1)) {
			return false
		}
	}
	return true
}

// succeedsAfterSomeSubset reports whether add succeeds after any subset of pending.
func succeedsAfterSomeSubset(value int64, pending []*api.Mutation, add *api.Mutation) bool {
	if len(pending) == 0 {
		_, ok := applyAdds(value, add)
		return ok
	}
	return succeedsAfterSomeSubset(value, pending[1:], add) || succeedsAfterSomeSubset(value+pending[0].Delta, pending[1:], add)
}

func TestVerdictsMatchExhaustiveSearch(t *testing.T) {
	const maxPendingCount = 5
	verdictCounts := map[Verdict]int{}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		table, value := &Table{}, drawInteger(random)
		var pending []*api.Mutation
		var reservations []*Reservation
		for range 40 {
			if len(pending) == maxPendingCount || len(pending) > 0 && random.IntN(4) == 0 {
				index := random.IntN(len(pending))
				value += pending[index].Delta * random.Int64N(2)
				table.Release(reservations[index])
				pending, reservations = slices.Delete(pending, index, index+1), slices.Delete(reservations, index, index+1)
			}
			add, verdict := drawAdd(random), Refused
			addition, canSucceed := NewAddition(add)
			if canSucceed {
				verdict = table.Check(testKey, value, addition)
			}
			verdictCounts[verdict]++
			isSafe := succeedsInEveryOrder(value, append(slices.Clone(pending), add))
			if isSafe != (verdict == Admitted) || verdict == Refused && succeedsAfterSomeSubset(value, pending, add) || verdict == Undecided && len(pending) == 0 {
				t.Fatalf("seed %d: {%v} on value %d with pending %v has verdict %d; safe in every order: %t", seed, add, value, pending, verdict, isSafe)
			}
			if verdict == Admitted {
				pending, reservations = append(pending, add), append(reservations, &Reservation{})
				table.Reserve(reservations[len(reservations)-1], testKey, addition)
			}
		}
		for _, reservation := range reservations {
			table.Release(reservation)
		}
		if table.HasReservations(testKey) {
			t.Fatalf("seed %d: the key has reservations after all were released", seed)
		}
	}
	if min(verdictCounts[Admitted], verdictCounts[Refused], verdictCounts[Undecided]) < 1000 {
		t.Errorf("the counts by verdict are %v, expected at least 1000 of each", verdictCounts)
	}
}

func TestCombinedAddEqualsItsParts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200_000 {
		first, second, value := drawAdd(random), drawAdd(random), drawInteger(random)
		expectedSum, expectedOK := applyAdds(value, first, second)
		combined := Combine(first, second)
		if combined == nil {
			if _, isDeltaValid := applyAdds(first.Delta, &api.Mutation{Delta: second.Delta}); expectedOK && isDeltaValid {
				t.Fatalf("Combine({%v}, {%v}) is nil, but they succeed on %d", first, second, value)
			}
		} else if sum, ok := applyAdds(value, combined); sum != expectedSum || ok != expectedOK {
			t.Fatalf("Combine({%v}, {%v}) on %d gives %d, %t, expected %d, %t", first, second, value, sum, ok, expectedSum, expectedOK)
		}
	}
}

func BenchmarkAddWithDistinctFloors(b *testing.B) {
	for _, pendingCount := range []int{1, 1000, 1_000_000} {
		b.Run(fmt.Sprint(pendingCount), func(b *testing.B) {
			table, reservations, random := &Table{}, make([]Reservation, pendingCount), rand.New(rand.NewPCG(1, 0))
			reserve := func(reservation *Reservation) {
				addition := Addition{delta: -1, lowest: random.Int64N(1 << 30), highest: math.MaxInt64}
				if verdict := table.Check(testKey, 1<<40, addition); verdict != Admitted {
					b.Fatalf("verdict is %d, expected admission", verdict)
				}
				table.Reserve(reservation, testKey, addition)
			}
			for index := range reservations {
				reserve(&reservations[index])
			}
			for index := 0; b.Loop(); index = (index + 1) % pendingCount {
				table.Release(&reservations[index])
				reserve(&reservations[index])
			}
		})
	}
}
