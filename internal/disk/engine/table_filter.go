package engine

import (
	"encoding/binary"
	"fmt"

	"github.com/handoffdb/handoffdb/internal/util/hardware"
)

// filterTrailerBytes end a filter block with its 8-bit probe count and its 32-bit line count.
const filterTrailerBytes = 1 + 4

// tableFilter reads the Bloom filter that Pebble has stored in a table. Pebble's own reader hashes
// the key for each table, and misses the CPU's cache twice in a row. With this one, a lookup
// hashes once and loads the lines of all layers together. The zero value passes every key.
type tableFilter struct {
	// All bits of one key are in one of the lineCount lines.
	lines                 []byte
	lineCount, probeCount uint32
}

// filterHash is the hash of a key, which is the same for all tables.
type filterHash uint32

// parseTableFilter retains data.
func parseTableFilter(data []byte) (tableFilter, error) {
	if len(data) <= filterTrailerBytes {
		return tableFilter{}, nil
	}
	lines, trailer := data[:len(data)-filterTrailerBytes], data[len(data)-filterTrailerBytes:]
	filter := tableFilter{lines: lines, probeCount: uint32(trailer[0]), lineCount: binary.LittleEndian.Uint32(trailer[1:])}
	if expectedBytes := int(filter.lineCount) * hardware.CacheLineBytes; len(lines) != expectedBytes {
		return tableFilter{}, fmt.Errorf("filter has %d bytes in %d lines, expected %d", len(lines), filter.lineCount, expectedBytes)
	}
	return filter, nil
}

// hashFilterKey is fixed by the table format, which treats the last 1 to 3 bytes as signed.
func hashFilterKey(key []byte) filterHash {
	const seed, multiplier, wordBytes = 0xbc9f1d34, 0xc6a4a793, 4
	hash := seed ^ uint32(len(key))*multiplier
	for ; len(key) >= wordBytes; key = key[wordBytes:] {
		hash = (hash + binary.LittleEndian.Uint32(key)) * multiplier
		hash ^= hash >> 16
	}
	if len(key) == 0 {
		return filterHash(hash)
	}
	for index, value := range key {
		hash += uint32(int8(value)) << (8 * index)
	}
	hash *= multiplier
	return filterHash(hash ^ hash>>24)
}

// filterLine holds the bits of one key in one filter, or is nil without a filter.
type filterLine = *[hardware.CacheLineBytes]byte

// selectLine does not load the line.
func (f *tableFilter) selectLine(hash filterHash) filterLine {
	if f.lineCount == 0 {
		return nil
	}
	return filterLine(f.lines[int(uint32(hash)%f.lineCount)*hardware.CacheLineBytes:])
}

// mayContain requires line to be the result of selectLine for hash.
func (f *tableFilter) mayContain(line filterLine, hash filterHash) bool {
	const lineBits = 8 * hardware.CacheLineBytes
	step := hash>>17 | hash<<15
	for range f.probeCount {
		if line[hash%lineBits/8]&(1<<(hash%8)) == 0 {
			return false
		}
		hash += step
	}
	return true
}
