package lock

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// modelKeys has a key between any two bounds that a lock can have.
var modelKeys = []string{"a", "a\x00", "b", "b\x00", "c", "c\x00", "d", "d\x00"}

// modelOwner is the expected state of one owner.
type modelOwner struct {
	Owner[*modelOwner]
	modes map[string]Mode
	// externalKeys are held outside the table.
	externalKeys []string
	// request is the queued request, or nil.
	request *modelRequest
}

type modelRequest struct {
	lock Lock
	// canBypass is set if the request may be granted before older ones.
	canBypass, isRead bool
}

type model struct {
	*rapid.T
	table  *Table[*modelOwner]
	owners []*modelOwner
}

func listKeys(lock Lock) []string {
	return slices.DeleteFunc(slices.Clone(modelKeys), func(key string) bool { return !lock.ContainsKey([]byte(key)) })
}

func (m *model) drawOwner() *modelOwner {
	return m.owners[rapid.IntRange(0, len(m.owners)-1).Draw(m.T, "owner")]
}

func (m *model) drawLock() Lock {
	bounds := []string{"a", "b", "c", "d", ""}
	index := rapid.IntRange(0, 3).Draw(m.T, "key")
	lock := Lock{Key: []byte(bounds[index]), Mode: Mode(rapid.IntRange(1, 3).Draw(m.T, "mode"))}
	if lock.Mode != Increment && rapid.Bool().Draw(m.T, "isRange") {
		lock.IsRange, lock.End = true, []byte(rapid.SampledFrom(bounds[index+1:]).Draw(m.T, "end"))
	}
	return lock
}

func (m *model) listHolders(owner *modelOwner, request *modelRequest) []*modelOwner {
	return slices.DeleteFunc(slices.Clone(m.owners), func(holder *modelOwner) bool {
		return holder == owner || request.isRead && !holder.IsCommitting || !slices.ContainsFunc(listKeys(request.lock), func(key string) bool {
			return holder.modes[key] != 0 && holder.modes[key].conflictsWith(request.lock.Mode)
		})
	})
}

func (m *model) hasOlderWaiter(owner *modelOwner, lock Lock) bool {
	return slices.ContainsFunc(m.owners, func(other *modelOwner) bool {
		return other.request != nil && other.IsOlderThan(&owner.Owner) &&
			other.request.lock.Mode.conflictsWith(lock.Mode) && other.request.lock.overlaps(lock)
	})
}

// submitRequest checks mutual exclusion and the order of grants.
func (m *model) submitRequest(owner *modelOwner, lock Lock, isRead bool) {
	request := &modelRequest{lock: lock, isRead: isRead}
	request.canBypass = isRead || slices.ContainsFunc(listKeys(lock), func(key string) bool { return owner.modes[key] != 0 })
	if !lock.IsRange && !isRead {
		request.lock.Mode |= m.table.GetMode(&owner.Owner, lock.Key)
	}
	submit := m.table.Acquire
	if isRead {
		submit = m.table.CheckRead
	}
	if !submit(&owner.Owner, lock) {
		owner.request = request
		return
	}
	if len(m.listHolders(owner, request)) > 0 {
		m.Fatalf("owner %d got %+v despite a conflicting holder", owner.Priority, lock)
	}
	if !request.canBypass && m.hasOlderWaiter(owner, lock) {
		m.Fatalf("owner %d got %+v before an older waiter", owner.Priority, lock)
	}
	m.table.CancelWait(&owner.Owner)
	owner.request = nil
	for _, key := range listKeys(lock) {
		if !isRead {
			owner.modes[key] |= lock.Mode
		}
	}
}

// checkWaiters retries the woken owners, and requires a reason for each remaining wait.
func (m *model) checkWaiters() {
	for woken := m.table.PopWoken(); woken != nil; woken = m.table.PopWoken() {
		m.submitRequest(woken.Value, woken.Value.request.lock, woken.Value.request.isRead)
	}
	for _, owner := range m.owners {
		if owner.IsWaiting() != (owner.request != nil) {
			m.Fatalf("owner %d has IsWaiting = %t and request %+v", owner.Priority, owner.IsWaiting(), owner.request)
		}
		if owner.request == nil {
			continue
		}
		expected := m.listHolders(owner, owner.request)
		if len(expected) == 0 && (owner.request.isRead || !m.hasOlderWaiter(owner, owner.request.lock)) {
			m.Fatalf("owner %d was not woken for %+v", owner.Priority, owner.request.lock)
		}
		blockers := slices.Collect(m.table.ListBlockers(&owner.Owner))
		for _, other := range m.owners {
			if actual := slices.Contains(blockers, &other.Owner); actual != slices.Contains(expected, other) {
				m.Fatalf("owner %d is listed as a blocker of owner %d: %t, expected %t", other.Priority, owner.Priority, actual, !actual)
			}
		}
	}
}

func (m *model) releaseAll(owner *modelOwner) {
	m.table.ReleaseAll(&owner.Owner)
	owner.modes, owner.externalKeys, owner.request, owner.IsCommitting = make(map[string]Mode), nil, nil, false
}

func (m *model) escalateLocks(owner *modelOwner, mode Mode) {
	covers := owner.ListCovers(mode, nil)
	if len(covers) == 0 {
		return
	}
	if m.submitRequest(owner, covers[0], false); owner.request == nil && !m.table.Escalate(&owner.Owner, mode, covers) {
		m.Fatalf("owner %d cannot escalate to %+v, which it holds", owner.Priority, covers[0])
	}
}

// moveLocksToExternal does what a spill does with the exclusive key locks.
func (m *model) moveLocksToExternal(owner *modelOwner) {
	m.table.SetExternal(&owner.Owner, func(lock Lock) bool {
		return slices.ContainsFunc(owner.externalKeys, func(key string) bool { return lock.ContainsKey([]byte(key)) })
	})
	m.table.CancelWait(&owner.Owner)
	owner.request = nil
	m.table.ReleaseRedundant(&owner.Owner, func(held Lock) bool {
		if held.IsRange || held.Mode != Exclusive {
			return false
		}
		owner.externalKeys = append(owner.externalKeys, string(held.Key))
		return true
	})
}

// checkProgress releases the owners that do not wait and, in a deadlock, those that
// the head of a queue may abort. All waits must end that way.
func (m *model) checkProgress() {
	for running := m.owners; len(running) > 0; m.checkWaiters() {
		index := slices.IndexFunc(running, func(owner *modelOwner) bool { return owner.request == nil })
		if index < 0 {
			index = slices.IndexFunc(running, func(holder *modelOwner) bool {
				return slices.ContainsFunc(running, func(older *modelOwner) bool {
					return older.IsOlderThan(&holder.Owner) && !m.table.IsBehindWaiter(&older.Owner) &&
						slices.Contains(m.listHolders(older, older.request), holder)
				})
			})
		}
		if index < 0 {
			m.Fatalf("%d owners are deadlocked, and none may abort another", len(running))
		}
		m.releaseAll(running[index])
		running = slices.Concat(running[:index], running[index+1:])
	}
}

func TestTableMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{T: t, table: NewTable[*modelOwner]()}
		for priority := range int64(6) {
			owner := &modelOwner{modes: make(map[string]Mode)}
			owner.Value, owner.Priority = owner, priority
			m.owners = append(m.owners, owner)
		}
		for range 200 {
			switch owner := m.drawOwner(); rapid.IntRange(0, 11).Draw(t, "action") {
			case 6, 7:
				m.releaseAll(owner)
			case 8:
				owner.IsCommitting = true
				m.submitRequest(m.drawOwner(), Lock{Key: m.drawLock().Key, Mode: Shared}, true)
			case 9:
				m.table.CancelWait(&owner.Owner)
				owner.request = nil
			case 10:
				m.escalateLocks(owner, rapid.SampledFrom([]Mode{Shared, Exclusive}).Draw(t, "mode"))
			case 11:
				m.moveLocksToExternal(owner)
			default:
				m.submitRequest(owner, m.drawLock(), false)
			}
			m.checkWaiters()
		}
		m.checkProgress()
		if count := m.table.entries.Len() + m.table.thin.positions.count + len(m.table.externals); count != 0 {
			t.Fatalf("the table has %d entries without owners, expected 0", count)
		}
	})
}

func newOwners(count int) []Owner[int] {
	owners := make([]Owner[int], count)
	for index := range owners {
		owners[index].Value, owners[index].Priority = index, int64(index)
	}
	return owners
}

// serveQueue queues ownerCount-1 owners, youngest first, behind one exclusive
// holder, and returns the order in which they get the key.
func serveQueue(ownerCount int, mode Mode) (order []int) {
	table, owners, lock := NewTable[int](), newOwners(ownerCount), Lock{Key: []byte("hot"), Mode: mode}
	table.Acquire(&owners[0], Lock{Key: lock.Key, Mode: Exclusive})
	for index := ownerCount - 1; index > 0; index-- {
		table.Acquire(&owners[index], lock)
	}
	table.ReleaseAll(&owners[0])
	for owner := table.PopWoken(); owner != nil; owner = table.PopWoken() {
		if table.Acquire(owner, lock) {
			order = append(order, owner.Value)
			table.ReleaseAll(owner)
		}
	}
	return order
}

func TestWaitersAreServedOldestFirst(t *testing.T) {
	if actual, expected := serveQueue(6, Exclusive), []int{1, 2, 3, 4, 5}; !slices.Equal(actual, expected) {
		t.Errorf("grant order is %v, expected %v", actual, expected)
	}
}

func TestOwnerOfManyRangesKeepsItsRights(t *testing.T) {
	table, owners := NewTable[int](), newOwners(2)
	for index := range 100 {
		start, end := fmt.Appendf(nil, "%02d/a", index), fmt.Appendf(nil, "%02d/c", index)
		table.Acquire(&owners[index%2], Lock{Key: start, End: end, IsRange: true, Mode: Shared})
	}
	for key, expected := range map[string]Mode{"00/a": Shared, "50/b": Shared, "50/c": 0, "51/b": 0} {
		if actual := table.GetMode(&owners[0], []byte(key)); actual != expected {
			t.Errorf("GetMode(%q) = %d, expected %d", key, actual, expected)
		}
	}
}

func BenchmarkQueueOf10000Waiters(b *testing.B) {
	for name, mode := range map[string]Mode{"credit": Increment, "exclusive": Exclusive} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				serveQueue(10_000, mode)
			}
		})
	}
}

func BenchmarkKeyLockBesideRangeLocks(b *testing.B) {
	for _, rangeCount := range []int{0, 100_000} {
		b.Run(fmt.Sprint(rangeCount), func(b *testing.B) {
			table, owners := NewTable[int](), newOwners(rangeCount+1)
			for index := range rangeCount {
				start, end := fmt.Appendf(nil, "%06d/a", index), fmt.Appendf(nil, "%06d/b", index)
				table.Restore(&owners[index], Lock{Key: start, End: end, IsRange: true, Mode: Shared})
			}
			owner, lock := &owners[rangeCount], Lock{Key: []byte("050000/c"), Mode: Exclusive}
			for b.Loop() {
				table.Acquire(owner, lock)
				table.ReleaseAll(owner)
			}
		})
	}
}
