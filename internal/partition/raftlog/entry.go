package raftlog

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// Entry is an entry in memory. Its data is immutable.
type Entry struct {
	Index, Term uint64
	// IsConfiguration is set if the entry changes the members of its partition.
	IsConfiguration bool
	Data            []byte
}

const (
	// EntryOverheadBytes is what the budgets and windows charge for an entry without its data.
	EntryOverheadBytes = 160
	// maxSharedBytes bounds the allocation that entries share, since any of them keeps it alive.
	maxSharedBytes = 16 << 10
)

// LimitEntries returns the longest prefix of entries within maxBytes, or else the first.
func LimitEntries(entries []Entry, maxBytes int) []Entry {
	for count := range entries {
		if maxBytes -= len(entries[count].Data) + EntryOverheadBytes; maxBytes < 0 && count > 0 {
			return slices.Clip(entries[:count])
		}
	}
	return slices.Clip(entries)
}

// SumDataBytes returns the total length of the data of entries.
func SumDataBytes(entries []Entry) (byteCount int) {
	for offset := range entries {
		byteCount += len(entries[offset].Data)
	}
	return byteCount
}

// CloneData replaces the data of entries by copies.
func CloneData(entries []Entry) {
	var shared []byte
	if byteCount := SumDataBytes(entries); byteCount <= maxSharedBytes {
		shared = make([]byte, 0, byteCount)
	}
	for offset := range entries {
		if entry := &entries[offset]; shared == nil || len(entry.Data) == 0 {
			entry.Data = bytes.Clone(entry.Data)
		} else {
			shared = append(shared, entry.Data...)
			entry.Data, shared = slices.Clip(shared), shared[len(shared):]
		}
	}
}

// EncodeEntries returns entries as records and peer messages hold them. The data is shared.
func EncodeEntries(entries []Entry) []*logpb.LogEntry {
	return new(entryEncoder).encodeEntries(entries)
}

// entryEncoder is EncodeEntries with buffers, so a result is valid until the next call.
type entryEncoder struct {
	values  []logpb.LogEntry
	encoded []*logpb.LogEntry
}

func (e *entryEncoder) encodeEntries(entries []Entry) []*logpb.LogEntry {
	if len(e.values) < len(entries) {
		e.values, e.encoded = make([]logpb.LogEntry, len(entries)), make([]*logpb.LogEntry, len(entries))
	}
	for offset, entry := range entries {
		value := &e.values[offset]
		value.Term, value.Configuration, value.Data = entry.Term, entry.IsConfiguration, entry.Data
		e.encoded[offset] = value
	}
	return e.encoded[:len(entries)]
}

// DecodeEntries reverses EncodeEntries for entries that begin at firstIndex.
func DecodeEntries(firstIndex uint64, encoded []*logpb.LogEntry) []Entry {
	entries := make([]Entry, len(encoded))
	for offset, entry := range encoded {
		entries[offset] = Entry{Index: firstIndex + uint64(offset), Term: entry.Term, IsConfiguration: entry.Configuration, Data: entry.Data}
	}
	return entries
}
