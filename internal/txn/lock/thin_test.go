package lock

import (
	"fmt"
	"slices"
	"testing"
)

func newKeyLock(key string) Lock { return Lock{Key: []byte(key), Mode: Exclusive} }

func TestUncontendedLocksShareOneAllocation(t *testing.T) {
	table, owner := NewTable[int](), &Owner[int]{}
	locks := []Lock{newKeyLock("payer"), newKeyLock("payee"), newKeyLock("ledger")}
	allocationCount := testing.AllocsPerRun(100, func() {
		for _, requested := range locks {
			table.Acquire(owner, requested)
		}
		table.ReleaseAll(owner)
	})
	if allocationCount != 1 {
		t.Errorf("%d locks took %g allocations, expected 1", len(locks), allocationCount)
	}
}

func TestLocksBeyondThinLimitStillConflict(t *testing.T) {
	const lockCount = maxThinCount + 100
	table, owners := NewTable[int](), newOwners(2)
	for index := range lockCount {
		table.Acquire(&owners[0], newKeyLock(fmt.Sprint(index)))
	}
	if actual := owners[0].thin.count; actual != maxThinCount {
		t.Errorf("%d locks are thin, expected %d", actual, maxThinCount)
	}
	for index := range lockCount {
		if table.Acquire(&owners[1], newKeyLock(fmt.Sprint(index))) {
			t.Fatalf("two owners hold key %d", index)
		}
	}
}

func TestInflationDoesNotChangeWhichLocksAreTentative(t *testing.T) {
	table, owners := NewTable[int](), newOwners(2)
	owner := &owners[0]
	table.Acquire(owner, newKeyLock("kept and inflated"))
	table.Acquire(owner, newKeyLock("kept"))
	owner.KeepLocks()
	table.Acquire(owner, newKeyLock("tentative and inflated"))
	table.Acquire(owner, newKeyLock("tentative"))
	table.CheckRead(&owners[1], newKeyLock("tentative and inflated"))
	table.CheckRead(&owners[1], newKeyLock("kept and inflated"))
	table.releaseTentative(owner)
	var actual []string
	for held := range owner.ListLocks() {
		actual = append(actual, string(held.Key))
	}
	slices.Sort(actual)
	if expected := []string{"kept", "kept and inflated"}; !slices.Equal(actual, expected) {
		t.Errorf("the owner holds %q, expected %q", actual, expected)
	}
}

func TestLocksOfManySmallOwnersStayThin(t *testing.T) {
	const ownerCount, lockCount = maxThinCount / 2, 4
	table, owners := NewTable[int](), newOwners(ownerCount)
	for index := range ownerCount * lockCount {
		table.Acquire(&owners[index/lockCount], newKeyLock(fmt.Sprint(index)))
	}
	if actual := table.thin.positions.count; actual != ownerCount*lockCount {
		t.Errorf("%d locks are thin, expected %d", actual, ownerCount*lockCount)
	}
}

func TestThinLocksAreBoundedForAnyOwnerCount(t *testing.T) {
	table, owners := NewTable[int](), newOwners(2*maxRaisedThinCount)
	for index := range owners {
		table.Acquire(&owners[index], newKeyLock(fmt.Sprint(index)))
	}
	if actual := table.thin.positions.count; actual != maxRaisedThinCount {
		t.Errorf("%d locks are thin, expected %d", actual, maxRaisedThinCount)
	}
}
