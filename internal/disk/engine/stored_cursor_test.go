package engine

import (
	"bytes"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

// checkStoppingIterator requires ordered keys, all rows of content in span, and no row among the deleted keys.
func checkStoppingIterator(t *rapid.T, iterator Iterator, span Span, content model) {
	defer iterator.Close()
	iterator.StopAtDeletedKeys(rapid.IntRange(0, 4).Draw(t, "recordCount"))
	move, order := iterator.Next, -1
	if rapid.Bool().Draw(t, "isReversed") {
		move, order = iterator.Previous, 1
	}
	expected, actual := maps.Clone(content), model{}
	maps.DeleteFunc(expected, func(key, _ string) bool { return !containsKey(span, key) })
	for previousKey := []byte(nil); move(); previousKey = bytes.Clone(iterator.Key()) {
		key := string(iterator.Key())
		if _, isRow := content[key]; isRow == iterator.IsDeleted() || !containsKey(span, key) || previousKey != nil && bytes.Compare(previousKey, iterator.Key()) != order {
			t.Fatalf("the iterator of span %q returned key %q after %q with IsDeleted %t, expected the rows %.8q", span, key, previousKey, iterator.IsDeleted(), expected)
		}
		if !iterator.IsDeleted() {
			actual[key] = string(iterator.Value())
		}
	}
	if !maps.Equal(actual, expected) {
		t.Fatalf("span %q holds %.8q, expected %.8q", span, actual, expected)
	}
}

func TestIteratorThatStopsAtDeletedKeysReturnsAllRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &conformanceMachine{engine: newPebbleSubject(t, vfs.NewCrashableMem()), versions: []model{{}}}
		defer m.engine.close()
		for range 20 {
			if m.CommitBatch(t); rapid.Bool().Draw(t, "isFlushed") {
				m.engine.Flush()
				// A snapshot keeps the tombstones and the earlier versions of a key through compactions.
				defer m.engine.NewSnapshot().Close()
			}
			for _, span := range []Span{fullSpan, drawSpan(t)} {
				checkStoppingIterator(t, m.engine.NewIterator(span), span, m.getContent())
			}
		}
	})
}
