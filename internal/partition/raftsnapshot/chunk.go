package raftsnapshot

import (
	"bytes"
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// The field numbers of peerpb.SnapshotChunk and api.Row. Their generated code would allocate
// three objects for each row.
const (
	fieldChunkTransferID, fieldChunkSequence, fieldChunkRow, fieldChunkLast = 1, 2, 3, 4
	fieldRowKey, fieldRowValue                                              = 1, 2
)

var errMalformedChunk = errors.New("snapshot chunk is malformed")

// chunkReader encodes the rows of an engine snapshot as peerpb.SnapshotChunk messages.
type chunkReader struct {
	view engine.Snapshot
	// spans are the keys that remain to be read.
	spans []engine.Span
}

// appendChunk appends a chunk of about maxBytes to buffer. It blocks on the disk.
func (r *chunkReader) appendChunk(buffer []byte, transferID, sequence uint64, maxBytes int) (chunk []byte, isLast bool) {
	r.view.Narrow(r.spans)
	chunk = append(buffer, api.MustMarshal(&peerpb.SnapshotChunk{TransferId: transferID, Sequence: sequence})...)
	for endOffset := len(chunk) + maxBytes; len(r.spans) > 0 && len(chunk) < endOffset; {
		// An iterator that outlived the chunk would pin the engine's memtables.
		iterator := r.view.NewIterator(r.spans[0])
		for len(chunk) < endOffset && iterator.Next() {
			chunk = appendRow(chunk, iterator.Key(), iterator.Value())
		}
		if len(chunk) >= endOffset && iterator.Next() {
			r.spans[0].Start = bytes.Clone(iterator.Key())
		} else {
			r.spans = r.spans[1:]
		}
		iterator.Close()
	}
	if isLast = len(r.spans) == 0; isLast {
		chunk = protowire.AppendVarint(protowire.AppendTag(chunk, fieldChunkLast, protowire.VarintType), 1)
	}
	return chunk, isLast
}

func appendRow(chunk, key, value []byte) []byte {
	const tagBytes = 2
	chunk = protowire.AppendTag(chunk, fieldChunkRow, protowire.BytesType)
	chunk = protowire.AppendVarint(chunk, uint64(tagBytes+protowire.SizeBytes(len(key))+protowire.SizeBytes(len(value))))
	chunk = protowire.AppendBytes(protowire.AppendTag(chunk, fieldRowKey, protowire.BytesType), key)
	return protowire.AppendBytes(protowire.AppendTag(chunk, fieldRowValue, protowire.BytesType), value)
}

// consumeField splits the first field off message. A number's payload is its encoding.
func consumeField(message []byte) (number protowire.Number, payload, rest []byte, err error) {
	number, fieldType, tagBytes := protowire.ConsumeTag(message)
	if tagBytes < 0 {
		return 0, nil, nil, errMalformedChunk
	}
	var byteCount int
	if message = message[tagBytes:]; fieldType == protowire.BytesType {
		payload, byteCount = protowire.ConsumeBytes(message)
	} else {
		byteCount = protowire.ConsumeFieldValue(number, fieldType, message)
		payload = message[:max(byteCount, 0)]
	}
	if byteCount < 0 {
		return 0, nil, nil, errMalformedChunk
	}
	return number, payload, message[byteCount:], nil
}

// decodeChunkHeader reads the fields that precede the rows of chunk. Those that are
// missing or malformed are 0.
func decodeChunkHeader(chunk []byte) (transferID, sequence uint64) {
	for {
		number, payload, rest, _ := consumeField(chunk)
		switch chunk = rest; number {
		case fieldChunkTransferID:
			transferID, _ = protowire.ConsumeFixed64(payload)
		case fieldChunkSequence:
			sequence, _ = binary.Uvarint(payload)
		default:
			return transferID, sequence
		}
	}
}

// stageChunk adds the rows of chunk to ingestion. It blocks on the disk.
func stageChunk(ingestion engine.Ingestion, chunk []byte) (isLast bool, err error) {
	for len(chunk) > 0 && err == nil {
		var number protowire.Number
		var payload []byte
		switch number, payload, chunk, err = consumeField(chunk); number {
		case fieldChunkRow:
			err = stageRow(ingestion, payload)
		case fieldChunkLast:
			isLast = true
		}
	}
	return isLast, err
}

func stageRow(ingestion engine.Ingestion, row []byte) error {
	var key, value []byte
	for len(row) > 0 {
		number, payload, rest, err := consumeField(row)
		if err != nil {
			return err
		}
		switch row = rest; number {
		case fieldRowKey:
			key = payload
		case fieldRowValue:
			value = payload
		}
	}
	return ingestion.Add(key, value)
}
