package api

import (
	"math/rand/v2"
	"testing"
)

func TestTransactionTagMatchesOnlyIDsOfItsCluster(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	own, other := NewTransactionTag(ClusterIdentity(NewRandomID(random.Uint64))), NewTransactionTag(ClusterIdentity(NewRandomID(random.Uint64)))
	seen := map[TransactionID]bool{}
	for range 100_000 {
		plain := NewTransactionID(7, random.Uint64(), 3)
		id := own.Mark(plain)
		if id.StartTime() != 7 || id.HomePartitionID() != 3 || seen[id] {
			t.Fatalf("Mark(%s) = %s, expected a new ID with the same start time and home partition", plain, id)
		}
		seen[id] = true
		if !own.Matches(id) || other.Matches(id) || own.Matches(plain) || NewTransactionTag("").Matches(plain) {
			t.Fatalf("ID %s, marked as %s, matches the wrong tag", plain, id)
		}
	}
}
