// Package changes is the encoding of a change log's records, in the engine and in an api.ChangePage.
//
//	record = timestamp (8 bytes), transaction ID, sequence, log index, participant count, body length, body
//	body   = changes, whose sequence numbers count up from the record's
//	change = kind (1 byte), key, then a value, nothing, a delta or an end key
//
// Other numbers are varints, and each byte string follows its length. Decoded slices share the input.
package changes

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/handoffdb/handoffdb/api"
)

// ErrMalformed reports bytes that are not in this encoding.
var ErrMalformed = errors.New("malformed change record")

// Kind is the type of a Change.
type Kind uint8

// The values of Kind are stored.
const (
	KindPut Kind = iota
	KindDelete
	KindAdd
	KindDeleteRange
)

func (k Kind) String() string { return [...]string{"put", "delete", "add", "delete_range"}[k] }

// Change is one effect of a transaction.
type Change struct {
	Kind Kind
	Key  []byte
	// Value is that of a put, and Delta the amount of an addition.
	Value []byte
	Delta int64
	// A range delete covers [Key, End). An empty End is unbounded.
	End []byte
}

// Position is an api.ChangePosition.
type Position struct {
	Timestamp     int64
	TransactionID api.TransactionID
	Sequence      uint64
}

// NewPositionAfter returns the position that follows all changes up to timestamp.
func NewPositionAfter(timestamp int64) Position { return Position{Timestamp: timestamp + 1} }

// DecodePosition converts message, which may be nil.
func DecodePosition(message *api.ChangePosition) Position {
	position := Position{Timestamp: message.GetTimestamp(), Sequence: message.GetSequence()}
	copy(position.TransactionID[:], message.GetTransactionId())
	return position
}

// Encode is the inverse of DecodePosition.
func (p Position) Encode() *api.ChangePosition {
	message := &api.ChangePosition{Timestamp: p.Timestamp, Sequence: p.Sequence}
	if p.TransactionID != (api.TransactionID{}) {
		message.TransactionId = p.TransactionID[:]
	}
	return message
}

// CompareTransactions ignores the sequence numbers, which are not comparable between partitions.
func (p Position) CompareTransactions(other Position) int {
	if p.Timestamp != other.Timestamp {
		return cmp.Compare(p.Timestamp, other.Timestamp)
	}
	return bytes.Compare(p.TransactionID[:], other.TransactionID[:])
}

// Compare orders the positions of one partition.
func (p Position) Compare(other Position) int {
	return cmp.Or(p.CompareTransactions(other), cmp.Compare(p.Sequence, other.Sequence))
}

// AppendKey appends an encoding that sorts like Compare.
func (p Position) AppendKey(key []byte) []byte {
	key = append(binary.BigEndian.AppendUint64(key, uint64(p.Timestamp)), p.TransactionID[:]...)
	return binary.BigEndian.AppendUint64(key, p.Sequence)
}

// Record holds some of a transaction's changes on one partition.
type Record struct {
	// Position is that of the first change. A page omits other keys, so only a stored record has exact sequence numbers.
	Position
	// LogIndex is the entry at which the changes became visible.
	LogIndex         uint64
	ParticipantCount uint32
	Body             []byte
}

// MaxHeaderBytes bounds the encoding of a record without its body.
const MaxHeaderBytes = fixedHeaderBytes + 4*binary.MaxVarintLen64

const fixedHeaderBytes = 8 + api.TransactionIDBytes

// AppendRecord appends the encoding of record.
func AppendRecord(encoded []byte, record *Record) []byte {
	encoded = append(binary.BigEndian.AppendUint64(encoded, uint64(record.Timestamp)), record.TransactionID[:]...)
	for _, number := range [...]uint64{record.Sequence, record.LogIndex, uint64(record.ParticipantCount)} {
		encoded = protowire.AppendVarint(encoded, number)
	}
	return protowire.AppendBytes(encoded, record.Body)
}

// DecodeRecord returns the first record of encoded.
func DecodeRecord(encoded []byte) (record Record, remainder []byte, err error) {
	if len(encoded) < fixedHeaderBytes {
		return record, nil, ErrMalformed
	}
	record.Timestamp, record.TransactionID = int64(binary.BigEndian.Uint64(encoded)), api.TransactionID(encoded[8:])
	d := decoder{remainder: encoded[fixedHeaderBytes:]}
	record.Sequence, record.LogIndex, record.ParticipantCount, record.Body = d.readNumber(), d.readNumber(), uint32(d.readNumber()), d.readBytes()
	return record, d.remainder, d.err
}

// AppendChange appends the encoding of change to the body of a record.
func AppendChange(body []byte, change *Change) []byte {
	body = protowire.AppendBytes(append(body, byte(change.Kind)), change.Key)
	switch change.Kind {
	case KindPut:
		return protowire.AppendBytes(body, change.Value)
	case KindAdd:
		return protowire.AppendVarint(body, protowire.EncodeZigZag(change.Delta))
	case KindDeleteRange:
		return protowire.AppendBytes(body, change.End)
	}
	return body
}

// DecodeChange returns the first change of body, which is not empty.
func DecodeChange(body []byte) (change Change, remainder []byte, err error) {
	d := decoder{remainder: body[1:]}
	switch change.Kind, change.Key = Kind(body[0]), d.readBytes(); change.Kind {
	case KindPut:
		change.Value = d.readBytes()
	case KindDelete:
	case KindAdd:
		change.Delta = protowire.DecodeZigZag(d.readNumber())
	case KindDeleteRange:
		change.End = d.readBytes()
	default:
		return change, nil, ErrMalformed
	}
	return change, d.remainder, d.err
}

type decoder struct {
	remainder []byte
	err       error
}

func (d *decoder) readNumber() uint64 {
	number, length := protowire.ConsumeVarint(d.remainder)
	d.skipBytes(length)
	return number
}

func (d *decoder) readBytes() []byte {
	content, length := protowire.ConsumeBytes(d.remainder)
	d.skipBytes(length)
	return content[:len(content):len(content)]
}

// skipBytes takes a negative length as an error.
func (d *decoder) skipBytes(length int) {
	if length < 0 {
		d.remainder, d.err = nil, ErrMalformed
	} else {
		d.remainder = d.remainder[length:]
	}
}
