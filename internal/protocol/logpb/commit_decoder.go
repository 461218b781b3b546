package logpb

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	api "github.com/handoffdb/handoffdb/api"
)

const (
	// commitField is Command.commit, and writesField is TransactionRecord.writes.
	commitField, writesField = 1, 3
	// maxReusedEntryBytes bounds what a CommitDecoder keeps reachable.
	maxReusedEntryBytes = 4 << 10
)

// CommitDecoder decodes the commands of small one-partition commits without allocating.
// The zero value is ready. It is not safe for concurrent use.
type CommitDecoder struct {
	command   Command
	body      Command_Commit
	record    TransactionRecord
	mutations []*api.Mutation
}

// Decode is MustUnmarshalShared for a Command. If that is a commit, its messages are valid
// only until the next call. Their bytes fields stay valid.
func (d *CommitDecoder) Decode(encoded []byte) *Command {
	number, fields, remainder := splitField(encoded)
	if number != commitField || len(remainder) > 0 || len(encoded) > maxReusedEntryBytes {
		return api.MustUnmarshalShared(encoded, &Command{})
	}
	d.record = TransactionRecord{}
	writeCount := 0
	for len(fields) > 0 {
		number, content, remainder := splitField(fields)
		if number != writesField {
			api.MustUnmarshalShared(fields[:len(fields)-len(remainder)], &d.record)
		} else {
			if writeCount == len(d.mutations) {
				d.mutations = append(d.mutations, &api.Mutation{})
			}
			*d.mutations[writeCount] = api.Mutation{}
			api.MustUnmarshalShared(content, d.mutations[writeCount])
			writeCount++
		}
		fields = remainder
	}
	d.record.Writes, d.body.Commit, d.command.Body = slices.Clip(d.mutations[:writeCount]), &d.record, &d.body
	return &d.command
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
