package raftlog

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// Entry is an entry in memory. It has the type of the Raft library, which reads the log without a copy.
type Entry = pb.Entry

// EntryOverheadBytes is the estimated memory of an entry without its data.
const EntryOverheadBytes = 160

// LimitEntries returns the longest prefix of entries within maxBytes, or else the first.
func LimitEntries(entries []*Entry, maxBytes int) []*Entry {
	for count, entry := range entries {
		if maxBytes -= len(entry.Data) + EntryOverheadBytes; maxBytes < 0 && count > 0 {
			return slices.Clip(entries[:count])
		}
	}
	return slices.Clip(entries)
}

// EncodeEntries returns entries as records and peer messages hold them. The data is shared.
func EncodeEntries(entries []*Entry) []*logpb.LogEntry {
	values, encoded := make([]logpb.LogEntry, len(entries)), make([]*logpb.LogEntry, len(entries))
	for index, entry := range entries {
		value := &values[index]
		value.Term, value.Configuration, value.Data = entry.GetTerm(), IsConfiguration(entry), entry.Data
		encoded[index] = value
	}
	return encoded
}

// DecodeEntries reverses EncodeEntries for entries that begin at firstIndex.
func DecodeEntries(firstIndex uint64, encoded []*logpb.LogEntry) []*Entry {
	values := make([]struct {
		entry       Entry
		index, term uint64
	}, len(encoded))
	entries := make([]*Entry, len(encoded))
	for offset, entry := range encoded {
		value := &values[offset]
		value.index, value.term = firstIndex+uint64(offset), entry.Term
		value.entry.Index, value.entry.Term, value.entry.Data = &value.index, &value.term, entry.Data
		entries[offset] = &value.entry
		if entry.Configuration {
			entries[offset].Type = pb.EntryConfChangeV2.Enum()
		}
	}
	return entries
}

// IsConfiguration reports whether entry changes the members of its partition.
func IsConfiguration(entry *Entry) bool { return entry.GetType() == pb.EntryConfChangeV2 }
