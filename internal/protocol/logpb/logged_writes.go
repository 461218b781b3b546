package logpb

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	api "github.com/handoffdb/handoffdb/api"
)

// kindField and keyField are those of Mutation.
const kindField, keyField = 1, 2

// ListLoggedWrites returns the kind and key of each write of an encoded Command that is a
// commit or a prepare. It decodes nothing else, and the keys point into command.
func ListLoggedWrites(command []byte) iter.Seq2[api.MutationKind, []byte] {
	return func(yield func(api.MutationKind, []byte) bool) {
		number, fields, _ := splitField(command)
		if number != commitField && number != prepareField {
			return
		}
		for len(fields) > 0 {
			var mutation []byte
			if number, mutation, fields = splitField(fields); number == writesField && !yield(decodeKindAndKey(mutation)) {
				return
			}
		}
	}
}

func decodeKindAndKey(mutation []byte) (kind api.MutationKind, key []byte) {
	for len(mutation) > 0 {
		number, content, remainder := splitField(mutation)
		switch number {
		case kindField:
			value, _ := protowire.ConsumeVarint(mutation[protowire.SizeTag(kindField):])
			kind = api.MutationKind(value)
		case keyField:
			key = content
		}
		mutation = remainder
	}
	return kind, key
}
