package consensus

import (
	"encoding/binary"
	"iter"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// A frame holds appends, heartbeats and their answers from one node to another, for any
// partitions. It is a sequence of records, whose numbers are unsigned varints unless noted:
//
//	partition ID, and the length of the rest as two little-endian bytes
//	kind, flags, term, index, log term, commit index, round, progress index
//	the count of progress entries, and of each the node ID, held index and recovery count
//	up to the end of the record, of each entry the term, the length of its data, and the data

const (
	// maxRecordEntryBytes bounds the entries of a record, with raftlog.EntryOverheadBytes for
	// each. A larger append gains nothing from a frame, which would copy it twice more.
	maxRecordEntryBytes = 32 << 10
	// maxRecordProgressCount keeps the length of a record within recordLengthBytes.
	maxRecordProgressCount = 64
	recordLengthBytes      = 2
	// fullFrameBytes and fullFrameCount bound the time for which one frame occupies its receiver's loop.
	fullFrameBytes, fullFrameCount = 32 << 10, 256
)

// The flags of a record are fields of peerpb.RaftMessage.
const (
	flagMarked = 1 << iota
	flagHasRecoveryCounts
)

// FrameWriter builds a frame. The zero value is empty.
type FrameWriter struct {
	frame        []byte
	messageCount int
}

// FitsInFrame reports whether a record can hold message and envelope, which lacks the encoded message.
func FitsInFrame(message *Message, envelope *peerpb.RaftMessage) bool {
	byteCount := 0
	for offset := range message.entries {
		entry := &message.entries[offset]
		if byteCount += len(entry.Data) + raftlog.EntryOverheadBytes; entry.IsConfiguration || byteCount > maxRecordEntryBytes {
			return false
		}
	}
	return isFrameKind(message.kind) && !message.isRejection && len(envelope.Progress) <= maxRecordProgressCount &&
		envelope.History == nil && envelope.Liveness == nil && len(envelope.LaggingVoters) == 0 && len(envelope.UnservedTerms) == 0
}

func isFrameKind(kind Kind) bool {
	return kind == KindAppend || kind == KindAppendResponse || kind == KindHeartbeat || kind == KindHeartbeatResponse
}

// AddMessage requires FitsInFrame, and retains neither argument.
func (w *FrameWriter) AddMessage(partitionID uint64, message *Message, envelope *peerpb.RaftMessage) {
	var flags uint64
	if envelope.Marked {
		flags |= flagMarked
	}
	if envelope.HasRecoveryCounts {
		flags |= flagHasRecoveryCounts
	}
	frame := append(binary.AppendUvarint(w.frame, partitionID), 0, 0)
	start := len(frame)
	frame = appendNumbers(frame, uint64(message.kind), flags, message.term, message.index, message.logTerm, message.commitIndex, message.round,
		envelope.ProgressIndex, uint64(len(envelope.Progress)))
	for _, progress := range envelope.Progress {
		frame = appendNumbers(frame, progress.NodeId, progress.HeldIndex, progress.RecoveryCount)
	}
	for offset := range message.entries {
		entry := &message.entries[offset]
		frame = append(appendNumbers(frame, entry.Term, uint64(len(entry.Data))), entry.Data...)
	}
	binary.LittleEndian.PutUint16(frame[start-recordLengthBytes:], uint16(len(frame)-start))
	w.frame = frame
	w.messageCount++
}

func appendNumbers(frame []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		frame = binary.AppendUvarint(frame, number)
	}
	return frame
}

// IsEmpty reports whether no message has been added since the last TakeFrame.
func (w *FrameWriter) IsEmpty() bool { return w.messageCount == 0 }

// IsFull reports whether the frame should be sent before the next message is added.
func (w *FrameWriter) IsFull() bool {
	return len(w.frame) >= fullFrameBytes || w.messageCount >= fullFrameCount
}

// TakeFrame empties the writer. The result is valid until the next AddMessage.
func (w *FrameWriter) TakeFrame() (frame []byte) {
	frame, w.frame, w.messageCount = w.frame, w.frame[:0], 0
	return frame
}

// ListRecords returns each partition ID with its record, up to the first that is truncated.
func ListRecords(frame []byte) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for input := (byteReader{data: frame}); len(input.data) > 0; {
			partitionID, length := input.readNumber(), input.readBytes(recordLengthBytes)
			if input.hasFailed {
				return
			}
			if record := input.readBytes(uint64(binary.LittleEndian.Uint16(length))); input.hasFailed || !yield(partitionID, record) {
				return
			}
		}
	}
}

// RecordDecoder decodes the records of frames into buffers that it reuses.
type RecordDecoder struct {
	envelope peerpb.RaftMessage
	progress [maxRecordProgressCount]api.ReplicaProgress
	entries  []raftlog.Entry
}

// DecodeRecord reverses FrameWriter.AddMessage, or returns a nil envelope for an invalid record.
// The results are valid until the next call, except for the data of the entries, which is a copy.
// A log would otherwise keep a whole frame alive for each of its entries.
func (d *RecordDecoder) DecodeRecord(record []byte, fromNodeID, toNodeID uint64) (message Message, envelope *peerpb.RaftMessage) {
	input := byteReader{data: record}
	kind, flags := input.readNumber(), input.readNumber()
	message = Message{
		kind: Kind(kind), from: fromNodeID, to: toNodeID,
		term: input.readNumber(), index: input.readNumber(), logTerm: input.readNumber(), commitIndex: input.readNumber(), round: input.readNumber(),
	}
	envelope = &d.envelope
	envelope.Marked, envelope.HasRecoveryCounts = flags&flagMarked != 0, flags&flagHasRecoveryCounts != 0
	envelope.ProgressIndex, envelope.Progress = input.readNumber(), envelope.Progress[:0]
	progressCount := input.readNumber()
	if progressCount > maxRecordProgressCount || uint64(message.kind) != kind || !isFrameKind(message.kind) {
		return Message{}, nil
	}
	for index := range progressCount {
		progress := &d.progress[index]
		progress.NodeId, progress.HeldIndex, progress.RecoveryCount = input.readNumber(), input.readNumber(), input.readNumber()
		envelope.Progress = append(envelope.Progress, progress)
	}
	clear(d.entries)
	for d.entries = d.entries[:0]; len(input.data) > 0; {
		index := message.index + 1 + uint64(len(d.entries))
		d.entries = append(d.entries, raftlog.Entry{Index: index, Term: input.readNumber(), Data: input.readBytes(input.readNumber())})
	}
	if input.hasFailed {
		return Message{}, nil
	}
	if len(d.entries) > 0 {
		raftlog.CloneData(d.entries)
		message.entries = d.entries
	}
	return message, envelope
}

// byteReader consumes data. After a failed read, all further ones fail and return zero values.
type byteReader struct {
	data      []byte
	hasFailed bool
}

func (r *byteReader) readNumber() uint64 {
	number, byteCount := binary.Uvarint(r.data)
	if byteCount <= 0 {
		*r = byteReader{hasFailed: true}
		return 0
	}
	r.data = r.data[byteCount:]
	return number
}

func (r *byteReader) readBytes(byteCount uint64) (data []byte) {
	if byteCount > uint64(len(r.data)) {
		*r = byteReader{hasFailed: true}
		return nil
	}
	data, r.data = r.data[:byteCount], r.data[byteCount:]
	return data
}
