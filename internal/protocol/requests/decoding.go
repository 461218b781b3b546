package requests

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/util/protofield"
)

// The generated decoder allocates each nested message, slice and key by itself, but fills those that
// exist. The requests of a small transaction are therefore decoded into one struct with all their parts.

const (
	// The numbers of these bodies in api.Request.
	statementField, commitField, finishField = 4, 5, 6
	// maxPreallocatedBytes bounds what one retained key or value of a request keeps reachable.
	maxPreallocatedBytes = 2 << 10
)

// Decode is api.Unmarshal for a request whose top-level fields are well-formed. It does not retain encoded.
func Decode(encoded []byte) (*api.Request, error) {
	if len(encoded) <= maxPreallocatedBytes {
		if request := decodePreallocated(encoded); request != nil {
			return request, nil
		}
	}
	request := &api.Request{}
	return request, request.UnmarshalVT(encoded)
}

// decodePreallocated returns nil for another type of request, after an error, and if a
// preallocated message may be absent from encoded.
func decodePreallocated(encoded []byte) *api.Request {
	for field := range protofield.List(encoded) {
		switch field.Number {
		case statementField:
			return decodeStatement(encoded)
		case commitField:
			return decodeCommit(encoded)
		case finishField:
			return decodeFinish(encoded)
		}
	}
	return nil
}

func decodeStatement(encoded []byte) *api.Request {
	parts := &struct {
		request     api.Request
		body        api.Request_Statement
		statement   api.Statement
		header      api.TransactionHeader
		keys        [2]api.KeyRead
		keyPointers [2]*api.KeyRead
	}{}
	statement := &parts.statement
	parts.request.Body, parts.body.Statement, statement.Header = &parts.body, statement, &parts.header
	statement.Keys = protofield.ReserveMessages(parts.keyPointers[:], parts.keys[:])
	// The keys are copies, since the locks of an open transaction may retain them for long.
	if parts.request.UnmarshalVT(encoded) != nil || parts.header.Id == nil {
		return nil
	}
	statement.Keys = protofield.TrimRepeated(statement.Keys)
	return &parts.request
}

func decodeCommit(encoded []byte) *api.Request {
	parts := &struct {
		request           api.Request
		body              api.Request_Commit
		commit            api.Commit
		header            api.TransactionHeader
		mutations         [3]api.Mutation
		mutationPointers  [3]*api.Mutation
		conditions        [1]api.Condition
		conditionPointers [1]*api.Condition
		participants      [2]uint64
	}{}
	commit, header := &parts.commit, &parts.header
	parts.request.Body, parts.body.Commit, commit.Header = &parts.body, commit, header
	commit.Mutations = protofield.ReserveMessages(parts.mutationPointers[:], parts.mutations[:])
	commit.Conditions = protofield.ReserveMessages(parts.conditionPointers[:], parts.conditions[:])
	commit.Participants = parts.participants[:0]
	// A later body in encoded replaces the commit, and would share the copy too.
	if parts.request.UnmarshalVTUnsafe(bytes.Clone(encoded)) != nil || parts.request.GetCommit() != commit ||
		header.Id == nil || header.PermissionBoundaries != nil || parts.request.PinRange != nil {
		return nil
	}
	commit.Mutations, commit.Conditions = protofield.TrimRepeated(commit.Mutations), protofield.TrimRepeated(commit.Conditions)
	commit.Participants = protofield.TrimRepeated(commit.Participants)
	// The bytes fields share one copy, so an append to one must not reach the next.
	header.Id = slices.Clip(header.Id)
	for _, mutation := range commit.Mutations {
		mutation.Key, mutation.Value = slices.Clip(mutation.Key), slices.Clip(mutation.Value)
	}
	for _, condition := range commit.Conditions {
		condition.Key, condition.Value = slices.Clip(condition.Key), slices.Clip(condition.Value)
	}
	return &parts.request
}

func decodeFinish(encoded []byte) *api.Request {
	parts := &struct {
		request      api.Request
		body         api.Request_Finish
		finish       api.Finish
		outcome      api.Outcome
		participants [2]uint64
	}{}
	outcome := &parts.outcome
	parts.request.Body, parts.body.Finish, parts.finish.Outcome = &parts.body, &parts.finish, outcome
	outcome.Participants = parts.participants[:0]
	if parts.request.UnmarshalVT(encoded) != nil || outcome.State == 0 {
		return nil
	}
	outcome.Participants = protofield.TrimRepeated(outcome.Participants)
	return &parts.request
}
