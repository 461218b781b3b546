package lock

import (
	"bytes"
	"maps"
	"slices"
	"sort"

	"github.com/handoffdb/handoffdb/api"
)

// ListCovers returns the smallest range locks that contain all held locks of exactly the given mode. Locks
// that begin on different sides of one of boundaries, which are ascending, have different covers.
func (o *Owner[T]) ListCovers(mode Mode, boundaries [][]byte) []Lock {
	coversByCount := map[int]Lock{}
	for held := range o.ListLocks() {
		if held.Mode == mode {
			count := countBoundaries(boundaries, held.Key)
			cover := coversByCount[count]
			cover.extend(held)
			coversByCount[count] = cover
		}
	}
	return slices.SortedFunc(maps.Values(coversByCount), func(a, b Lock) int { return bytes.Compare(a.Key, b.Key) })
}

// countBoundaries returns the number of boundaries at or before key.
func countBoundaries(boundaries [][]byte, key []byte) int {
	return sort.Search(len(boundaries), func(index int) bool { return bytes.Compare(boundaries[index], key) > 0 })
}

// extend makes l, which is a range or the zero value, contain other.
func (l *Lock) extend(other Lock) {
	if !l.IsRange {
		*l = Lock{Key: other.Key, End: other.getEnd(), IsRange: true, Mode: other.Mode}
		return
	}
	if bytes.Compare(other.Key, l.Key) < 0 {
		l.Key = other.Key
	}
	if end := other.getEnd(); len(l.End) > 0 && api.IsBeforeEnd(l.End, end) {
		l.End = end
	}
}

// ListBoundedCovers is ListCovers with a total size below maxBytes. If the smallest covers exceed that, it
// extends each to its adjacent boundaries within partition. Only if those do too, it returns a single cover.
func (o *Owner[T]) ListBoundedCovers(mode Mode, boundaries [][]byte, partition *api.Descriptor, maxBytes int) []Lock {
	covers := o.ListCovers(mode, boundaries)
	if len(covers) <= 1 || sumLockBytes(covers) < maxBytes {
		return covers
	}
	limits := slices.Concat([][]byte{nil}, boundaries, [][]byte{nil})
	for index, cover := range covers {
		count := countBoundaries(boundaries, cover.Key)
		start, end := partition.ClampRange(bytes.Clone(limits[count]), bytes.Clone(limits[count+1]))
		covers[index].extend(Lock{Key: start, End: end, IsRange: true})
	}
	if sumLockBytes(covers) < maxBytes {
		return covers
	}
	return o.ListCovers(mode, nil)
}

func sumLockBytes(locks []Lock) (byteCount int) {
	for _, counted := range locks {
		byteCount += counted.getBytes()
	}
	return byteCount
}

// Escalate replaces all locks of owner in mode by covers, which must contain them, and reports
// the result of acquiring those.
func (t *Table[T]) Escalate(owner *Owner[T], mode Mode, covers []Lock) bool {
	for _, cover := range covers {
		if !t.Acquire(owner, cover) {
			return false
		}
	}
	t.ReleaseRedundant(owner, func(held Lock) bool { return held.Mode == mode })
	for _, cover := range covers {
		t.grantRange(owner, cover)
	}
	return true
}
