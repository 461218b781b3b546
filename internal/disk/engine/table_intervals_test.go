package engine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// With few keys, many tables start where another one ends.
func TestIntervalsListEveryTableOfKeyNewestFirst(t *testing.T) {
	const keyCount, tableCount = 100, 80
	for seed := range uint64(200) {
		random, set := rand.New(rand.NewPCG(seed, 0)), &tableSet{}
		var tables []indexedTable
		for age := range uint64(tableCount) {
			start := byte(1 + random.IntN(keyCount))
			table := indexedTable{Span: Span{[]byte{start}, []byte{start + 1 + byte(random.IntN(1+int(seed%20)))}}, fileBytes: age}
			tables = append(tables, table)
			set.insertTable(table, 0)
		}
		set.buildIntervals()
		for number := range byte(keyCount + 30) {
			for _, key := range [][]byte{{number}, {number, 0}} {
				lacksKey := func(table indexedTable) bool {
					return bytes.Compare(key, table.Start) < 0 || bytes.Compare(key, table.End) >= 0
				}
				actual := []indexedTable{}
				interval, _ := set.intervals.seekKey(key)
				for _, table := range set.candidates[interval.offset:][:interval.length] {
					actual = append(actual, *table)
				}
				require.Equal(t, slices.DeleteFunc(slices.Clone(tables), lacksKey), slices.DeleteFunc(actual, lacksKey), "seed %d, key %v", seed, key)
			}
		}
	}
}
