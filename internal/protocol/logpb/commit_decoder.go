package logpb

import (
	"google.golang.org/protobuf/encoding/protowire"

	api "github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/util/protofield"
)

const (
	// The numbers of these bodies in Command, and of TransactionRecord.writes.
	commitField, prepareField, finishField, writesField = 1, 2, 3, 3
	// maxReusedEntryBytes bounds what a CommitDecoder keeps reachable.
	maxReusedEntryBytes = 4 << 10
)

// CommitDecoder decodes the commands of small transactions: commits and outcomes without allocating,
// and prepares with one allocation. The zero value is ready. It is not safe for concurrent use.
type CommitDecoder struct {
	command    Command
	commitBody Command_Commit
	record     TransactionRecord
	// writes has the capacity of the largest commit so far.
	writes []*api.Mutation

	prepareBody  Command_Prepare
	finishBody   Command_Finish
	finish       api.Finish
	outcome      api.Outcome
	participants []uint64
}

// Decode is MustUnmarshalShared for a Command. If that is a commit, a prepare or an outcome, its messages
// are valid only until the next call, except for the record of a prepare. Their bytes fields stay valid.
func (d *CommitDecoder) Decode(encoded []byte) *Command {
	number, content, remainder := splitField(encoded)
	switch {
	case len(remainder) > 0 || len(encoded) > maxReusedEntryBytes:
	case number == commitField:
		d.commitBody.Commit, d.command.Body = d.decodeCommit(content), &d.commitBody
		return &d.command
	case number == prepareField:
		d.prepareBody.Prepare, d.command.Body = decodePrepare(content), &d.prepareBody
		return &d.command
	case number == finishField:
		// A preallocated outcome without a state may be absent from encoded.
		if d.decodeFinish(content); d.outcome.State != 0 {
			d.finishBody.Finish, d.command.Body = &d.finish, &d.finishBody
			return &d.command
		}
	}
	return api.MustUnmarshalShared(encoded, &Command{})
}

func (d *CommitDecoder) decodeCommit(encoded []byte) *TransactionRecord {
	for _, write := range d.writes {
		*write = api.Mutation{}
	}
	d.record = TransactionRecord{Writes: d.writes[:0]}
	d.writes = api.MustUnmarshalShared(encoded, &d.record).Writes
	d.record.Writes = protofield.TrimRepeated(d.writes)
	return &d.record
}

func decodePrepare(encoded []byte) *TransactionRecord {
	parts := &struct {
		record        TransactionRecord
		writes        [2]api.Mutation
		writePointers [2]*api.Mutation
		participants  [2]uint64
	}{}
	record := &parts.record
	record.Writes, record.Participants = protofield.ReserveMessages(parts.writePointers[:], parts.writes[:]), parts.participants[:0]
	api.MustUnmarshalShared(encoded, record)
	record.Writes, record.Participants = protofield.TrimRepeated(record.Writes), protofield.TrimRepeated(record.Participants)
	return record
}

func (d *CommitDecoder) decodeFinish(encoded []byte) {
	d.finish, d.outcome = api.Finish{Outcome: &d.outcome}, api.Outcome{Participants: d.participants[:0]}
	d.participants = api.MustUnmarshalShared(encoded, &d.finish).Outcome.Participants
	d.outcome.Participants = protofield.TrimRepeated(d.participants)
}

// splitField returns the first field of message, with its content if it is length-delimited.
// A malformed field has number 0, and extends to the end.
func splitField(message []byte) (number protowire.Number, content, remainder []byte) {
	number, wireType, tagBytes := protowire.ConsumeTag(message)
	if tagBytes < 0 {
		return 0, nil, nil
	}
	var valueBytes int
	if wireType == protowire.BytesType {
		content, valueBytes = protowire.ConsumeBytes(message[tagBytes:])
	} else {
		valueBytes = protowire.ConsumeFieldValue(number, wireType, message[tagBytes:])
	}
	if valueBytes < 0 {
		return 0, nil, nil
	}
	return number, content, message[tagBytes+valueBytes:]
}
