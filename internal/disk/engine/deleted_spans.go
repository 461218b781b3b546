package engine

import (
	"bytes"
	"slices"
	"sort"
)

// deletedSpan deletes its keys in all older data, and in the records before offset.
type deletedSpan struct {
	Span
	offset uint32
}

// deletedSpans is ascending, disjoint and immutable.
type deletedSpans []deletedSpan

// countBefore returns the number of spans that end at or before key.
func (d deletedSpans) countBefore(key []byte) int {
	return sort.Search(len(d), func(index int) bool { return bytes.Compare(d[index].End, key) > 0 })
}

// findSpan returns the span that contains key, or nil.
func (d deletedSpans) findSpan(key []byte) *deletedSpan {
	if index := d.countBefore(key); index < len(d) && bytes.Compare(d[index].Start, key) <= 0 {
		return &d[index]
	}
	return nil
}

func (d deletedSpans) deletesRecord(key []byte, offset uint32) bool {
	span := d.findSpan(key)
	return span != nil && offset < span.offset
}

// addSpan returns a copy in which added, which is the newest, replaces what it overlaps.
func (d deletedSpans) addSpan(added deletedSpan) deletedSpans {
	first, last := d.countBefore(added.Start), d.countBefore(added.End)
	result := append(make(deletedSpans, 0, len(d)+2), d[:first]...)
	if first < len(d) && bytes.Compare(d[first].Start, added.Start) < 0 {
		result = append(result, deletedSpan{Span{d[first].Start, added.Start}, d[first].offset})
	}
	result = append(result, added)
	if last < len(d) && bytes.Compare(d[last].Start, added.End) < 0 {
		result = append(result, deletedSpan{Span{added.End, d[last].End}, d[last].offset})
		last++
	}
	return slices.Clip(append(result, d[last:]...))
}

// splitAt returns the parts of the spans before key, and the rest.
func (d deletedSpans) splitAt(key []byte) (before, rest deletedSpans) {
	index := d.countBefore(key)
	if index == len(d) || bytes.Compare(d[index].Start, key) >= 0 {
		return d[:index], d[index:]
	}
	before, rest = slices.Clone(d[:index+1]), slices.Clone(d[index:])
	before[index].End, rest[0].Start = key, key
	return before, rest
}
