package storage

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

// The first byte of an engine key. Rows and undo records are keyed by user key
// alone, so a split moves no data.
const (
	prefixLogPage    = 'a' // only in format version 1
	prefixDescriptor = 'd' // partition ID: cached api.Descriptor
	prefixLocal      = 'l' // name: a setting of this node
	prefixNode       = 'n' // node ID: cached api.NodeInfo
	prefixPartition  = 'p' // partition ID, kind, suffix
	prefixRow        = 'r' // table, key: the current value
	prefixState      = 's' // partition ID: logpb.PartitionState
	prefixTombstone  = 't' // partition ID: the api.Descriptor that removed the replica
	prefixUndo       = 'u' // table, escaped key, clock, closed timestamp, sequence: logpb.UndoRecord
)

// The kinds of key under prefixPartition.
const (
	kindChangeBlock      = 'c' // see package changelog
	kindHandoff          = 'h' // chunk index: logpb.TransactionContexts
	kindInheritedCommits = 'i' // no suffix: see inherited_commits.go
	// The four kinds of outcome are adjacent.
	kindTemporaryAbort = 'l' // transaction ID: api.Outcome; see temporary_aborts.go
	kindKeptOutcome    = 'm' // transaction ID: api.Outcome that outlasts a purge
	kindOutcomeBlock   = 'n' // see outcome_block.go
	kindOutcome        = 'o' // transaction ID: api.Outcome, written at format version 1
	kindPrepared       = 'p' // transaction ID: logpb.TransactionRecord
	kindIntent         = 'w' // transaction ID, key: api.MutationKind, value
)

const (
	tableMetadata = 0
	tableUser     = 1
)

func getTable(partitionID uint64) byte {
	if partitionID == api.MetadataPartitionID {
		return tableMetadata
	}
	return tableUser
}

func makeIDKey(prefix byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, id)
}

// partitionKeyPrefixBytes is the length of prefixPartition, a partition ID and a kind.
const partitionKeyPrefixBytes = 1 + 8 + 1

func getKind(partitionKey []byte) byte { return partitionKey[partitionKeyPrefixBytes-1] }

func makePartitionKey(partitionID uint64, kind byte, suffix, userKey []byte) []byte {
	key := append(make([]byte, 0, partitionKeyPrefixBytes+len(suffix)+len(userKey)), prefixPartition)
	key = append(binary.BigEndian.AppendUint64(key, partitionID), kind)
	return append(append(key, suffix...), userKey...)
}

func makeRowKey(table byte, key []byte) []byte {
	return append(append(make([]byte, 0, 2+len(key)), prefixRow, table), key...)
}

// makeUndoPrefix escapes key so that a suffix does not change the key order.
func makeUndoPrefix(table byte, key []byte) []byte {
	return slices.Concat([]byte{prefixUndo, table}, bytes.ReplaceAll(key, []byte{0}, []byte{0, 1}), []byte{0, 0})
}

// makeUndoKey appends the partition's state at the time of a write. None of the
// three numbers ever decreases, so the records of a key are in the order applied.
func makeUndoKey(prefix []byte, clock, closedTimestamp int64, sequence uint64) []byte {
	key := slices.Grow(slices.Clip(prefix), undoSuffixLength)
	for _, number := range [...]uint64{uint64(clock), uint64(closedTimestamp), sequence} {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

const undoSuffixLength = 3 * 8

// getUndoPrefix returns the prefix that all undo records of a key share.
func getUndoPrefix(undoKey []byte) []byte { return undoKey[:len(undoKey)-undoSuffixLength] }

func getUndoClosedTimestamp(undoKey []byte) int64 {
	return int64(binary.BigEndian.Uint64(undoKey[len(undoKey)-2*8:]))
}

func decodeUndoPrefix(prefix []byte) []byte {
	return bytes.ReplaceAll(prefix[2:len(prefix)-2], []byte{0, 1}, []byte{0})
}

// makePrefixSpan returns the keys that begin with prefix.
func makePrefixSpan(prefix []byte) engine.Span {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return engine.Span{Start: prefix, End: end}
}

// makeTableSpan maps the user range [start, end) through makeKey.
func makeTableSpan(makeKey func(byte, []byte) []byte, table byte, start, end []byte) engine.Span {
	if len(end) == 0 {
		return engine.Span{Start: makeKey(table, start), End: makeKey(table+1, nil)[:2]}
	}
	return engine.Span{Start: makeKey(table, start), End: makeKey(table, end)}
}

// MakeRecordSpan returns the keys of a partition's transaction records and handoff.
func MakeRecordSpan(partitionID uint64) engine.Span {
	return makePrefixSpan(makeIDKey(prefixPartition, partitionID))
}

// ListRowSpans returns the keys of the rows of partition, and of their undo records.
func ListRowSpans(partition *api.Descriptor) [2]engine.Span {
	table := getTable(partition.Id)
	return [2]engine.Span{
		makeTableSpan(makeRowKey, table, partition.Start, partition.End),
		makeTableSpan(makeUndoPrefix, table, partition.Start, partition.End),
	}
}

// ListSpans returns, in order, the engine keys that hold a replica of partition.
func ListSpans(partition *api.Descriptor) []engine.Span {
	rowSpans := ListRowSpans(partition)
	return []engine.Span{MakeRecordSpan(partition.Id), rowSpans[0], makePrefixSpan(makeIDKey(prefixState, partition.Id)), rowSpans[1]}
}
