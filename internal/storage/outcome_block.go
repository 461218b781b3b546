package storage

import (
	"encoding/binary"
	"iter"

	"github.com/handoffdb/handoffdb/api"
)

// A block holds outcomes of one partition under one engine key, latest start time first.
// It is written once, and deleted whole. See journal/outcomes.md.
//
// The key's suffix is the first ID, the range of the start times, and the applied index.
// The value is the first body, followed by an ID and a body for each other outcome.
// Blocks are cut at each flush, so replicas have equal outcomes in different blocks.

const (
	// maxBlockBytes bounds what a lookup decodes. The engine's compactions do not
	// rewrite a value of half that size.
	maxBlockBytes = 4 << 10
	// A block's start times differ only in these bits, which span 4.3 s. A lookup
	// visits the keys of one such window at most.
	blockWindowMask = 1<<32 - 1
)

// appendOutcomeBody appends a length with a flag, and then either a commit's timestamp
// and participants, or any other outcome as a protobuf.
func appendOutcomeBody(buffer []byte, id api.TransactionID, outcome *api.Outcome) []byte {
	if !outcome.IsCommitted() || outcome.Cause != 0 || len(outcome.Key) > 0 || outcome.CommitDigest != 0 {
		size := outcome.SizeVT()
		buffer = append(binary.AppendUvarint(buffer, uint64(size)<<1|1), make([]byte, size)...)
		_, _ = outcome.MarshalToSizedBufferVT(buffer[len(buffer)-size:]) // It has no field that can fail.
		return buffer
	}
	fields := binary.AppendVarint(make([]byte, 0, 64), outcome.Timestamp-id.StartTime())
	for _, partitionID := range outcome.Participants {
		fields = binary.AppendUvarint(fields, partitionID)
	}
	return append(binary.AppendUvarint(buffer, uint64(len(fields))<<1), fields...)
}

func decodeOutcomeBody(id api.TransactionID, body []byte) *api.Outcome {
	if consumeUvarint(&body)&1 != 0 {
		return api.MustUnmarshal(body, &api.Outcome{})
	}
	duration, length := binary.Varint(body)
	outcome := &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_COMMITTED, Timestamp: id.StartTime() + duration}
	for body = body[length:]; len(body) > 0; {
		outcome.Participants = append(outcome.Participants, consumeUvarint(&body))
	}
	return outcome
}

func consumeUvarint(data *[]byte) uint64 {
	number, length := binary.Uvarint(*data)
	*data = (*data)[length:]
	return number
}

// encodeBlock returns a block with the first count of outcomes, whose start times descend.
func (o *Outcomes) encodeBlock(outcomes []unsavedOutcome) (key, value []byte, count int) {
	first := outcomes[0].id
	startTime := first.StartTime()
	const typicalOutcomeBytes = 24
	value = append(make([]byte, 0, min(typicalOutcomeBytes*len(outcomes), maxBlockBytes+typicalOutcomeBytes)), o.buffer.getBody(outcomes[0])...)
	for count = 1; count < len(outcomes) && len(value) < maxBlockBytes; count++ {
		id := outcomes[count].id
		if id.StartTime()|blockWindowMask != startTime|blockWindowMask {
			break
		}
		value = append(binary.AppendUvarint(value, uint64(startTime-id.StartTime())), id[8:16]...)
		value = append(binary.AppendUvarint(value, binary.BigEndian.Uint64(id[16:])^o.id), o.buffer.getBody(outcomes[count])...)
		startTime = id.StartTime()
	}
	suffix := binary.AppendUvarint(make([]byte, 0, 2*binary.MaxVarintLen64), uint64(first.StartTime()-startTime))
	return makePartitionKey(o.id, kindOutcomeBlock, first[:], binary.AppendUvarint(suffix, o.state.AppliedIndex)), value, count
}

// getOutcomeKeyID returns the ID in the key of a block or of a single outcome.
func getOutcomeKeyID(key []byte) api.TransactionID {
	return api.TransactionID(key[partitionKeyPrefixBytes:])
}

func getBlockMinStartTime(key []byte) int64 {
	suffix := key[partitionKeyPrefixBytes+api.TransactionIDBytes:]
	return getOutcomeKeyID(key).StartTime() - int64(consumeUvarint(&suffix))
}

// listBlockBodies yields the IDs and bodies of a block.
func listBlockBodies(key, value []byte) iter.Seq2[api.TransactionID, []byte] {
	return func(yield func(api.TransactionID, []byte) bool) {
		for id, partitionID := getOutcomeKeyID(key), binary.BigEndian.Uint64(key[1:]); ; {
			header, headerBytes := binary.Uvarint(value)
			bodyBytes := headerBytes + int(header>>1)
			if !yield(id, value[:bodyBytes]) || bodyBytes == len(value) {
				return
			}
			value = value[bodyBytes:]
			startTime := id.StartTime() - int64(consumeUvarint(&value))
			random := binary.BigEndian.Uint64(value)
			value = value[8:]
			id = api.NewTransactionID(startTime, random, consumeUvarint(&value)^partitionID)
		}
	}
}

// IsOutcomeKey reports whether an engine key holds outcomes.
func IsOutcomeKey(key []byte) bool {
	return len(key) > partitionKeyPrefixBytes && key[0] == prefixPartition && getKind(key) >= kindTemporaryAbort && getKind(key) <= kindOutcome
}

// DecodeOutcomes yields the outcomes under a key that satisfies IsOutcomeKey. Those of a
// block may include purged ones.
func DecodeOutcomes(key, value []byte) iter.Seq2[api.TransactionID, *api.Outcome] {
	return func(yield func(api.TransactionID, *api.Outcome) bool) {
		if getKind(key) != kindOutcomeBlock {
			yield(getOutcomeKeyID(key), api.MustUnmarshal(value, &api.Outcome{}))
			return
		}
		for id, body := range listBlockBodies(key, value) {
			if !yield(id, decodeOutcomeBody(id, body)) {
				return
			}
		}
	}
}
