package lock

import (
	"bytes"
	"unsafe"

	"github.com/google/btree"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/indexset"
)

// maxUnorderedCount bounds the entries that one range request must sort, to a few milliseconds.
const maxUnorderedCount = 16384

// keyIndex finds entries by key in a hash table. It orders them only once a range is
// requested, since a search of the tree misses the CPU's cache at every comparison.
type keyIndex[T any] struct {
	// byKey shares the bytes of its keys with the entries.
	byKey map[string]*entry[T]
	// Invariant: each entry is in exactly one of ordered and unordered.
	ordered   *btree.BTreeG[*entry[T]]
	unordered indexset.Set[*entry[T]]
	searchKey entry[T]
}

func newKeyIndex[T any]() keyIndex[T] {
	const degree = 16
	isLess := func(a, b *entry[T]) bool { return bytes.Compare(a.key, b.key) < 0 }
	return keyIndex[T]{byKey: make(map[string]*entry[T]), ordered: btree.NewG(degree, isLess)}
}

// Len returns the number of entries.
func (x *keyIndex[T]) Len() int { return len(x.byKey) }

// find returns the entry of key, or nil.
func (x *keyIndex[T]) find(key []byte) *entry[T] { return x.byKey[string(key)] }

// add requires that key has no entry. key must never change.
func (x *keyIndex[T]) add(key []byte) *entry[T] {
	added := &entry[T]{key: key}
	added.holders.SetStorage(added.holderStorage[:])
	x.byKey[unsafe.String(unsafe.SliceData(key), len(key))] = added
	if x.unordered.Len() < maxUnorderedCount {
		x.unordered.Add(added)
	} else {
		x.ordered.ReplaceOrInsert(added)
	}
	return added
}

func (x *keyIndex[T]) remove(e *entry[T]) {
	delete(x.byKey, string(e.key))
	if e.IsLinked() {
		x.unordered.Remove(e)
	} else {
		x.ordered.Delete(e)
	}
}

// visitRange calls visit for the entries in [start, end) in key order, while it returns true.
func (x *keyIndex[T]) visitRange(start, end []byte, visit func(*entry[T]) bool) {
	for x.unordered.Len() > 0 {
		last := x.unordered.Members()[x.unordered.Len()-1]
		x.unordered.Remove(last)
		x.ordered.ReplaceOrInsert(last)
	}
	x.searchKey.key = start
	x.ordered.AscendGreaterOrEqual(&x.searchKey, func(e *entry[T]) bool { return api.IsBeforeEnd(e.key, end) && visit(e) })
}
