package e2e

import (
	"bytes"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
)

// addUnknownField gives message a field of a later version of the API.
func addUnknownField[Message proto.Message](message Message) Message {
	message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	return message
}

func TestGatewayRefusesIgnoredInputAndAbortsItsTransaction(t *testing.T) {
	c := startCluster(t)
	target, key := c.connectGateways()[0], []byte("zoe")
	operations := []*gateway.Operation{{Kind: 99}, {Kind: -1}, addUnknownField(newCredit("zoe"))}
	for kind := gateway.Operation_PUT; kind <= gateway.Operation_REQUIRE_EQUAL; kind++ {
		if kind != gateway.Operation_PUT && kind != gateway.Operation_INSERT && kind != gateway.Operation_REQUIRE_EQUAL {
			operations = append(operations, &gateway.Operation{Kind: kind, Value: []byte("10")})
		}
		if kind != gateway.Operation_ADD && kind != gateway.Operation_ADD_WITH_FLOOR {
			operations = append(operations, &gateway.Operation{Kind: kind, Delta: -10})
		}
		if kind != gateway.Operation_ADD_WITH_FLOOR {
			operations = append(operations, &gateway.Operation{Kind: kind, OptionalFloor: &gateway.Operation_Floor{Floor: 5}})
		}
	}
	requests := []proto.Message{
		addUnknownField(&gateway.CommitRequest{}),
		&gateway.CommitRequest{Operations: []*gateway.Operation{newCredit("")}},
		addUnknownField(&gateway.ExecuteRequest{}),
		&gateway.ExecuteRequest{Writes: []*gateway.Write{addUnknownField(&gateway.Write{Key: key})}},
		&gateway.ExecuteRequest{Writes: []*gateway.Write{{Key: key, Value: key, Delete: true}}},
		&gateway.ExecuteRequest{Writes: []*gateway.Write{{Key: key, Value: bytes.Repeat([]byte("x"), api.MaxValueBytes+1)}}},
		&gateway.ExecuteRequest{Reads: []*gateway.Read{{Key: key}, addUnknownField(&gateway.Read{Key: key})}},
		&gateway.ExecuteRequest{Scan: addUnknownField(&gateway.Range{})},
	}
	for _, operation := range operations {
		operation.Key = key
		requests = append(requests, &gateway.CommitRequest{Operations: []*gateway.Operation{operation}})
	}
	for _, request := range requests {
		token := c.executeOnGateway(target, newWriteRequest(c.beginOnGateway(target, "alice").Token, rows{"alice": "90"})).Token
		var refusal error
		switch request := request.(type) {
		case *gateway.CommitRequest:
			request.Token = token
			_, refusal = target.Commit(c.ctx, request)
		case *gateway.ExecuteRequest:
			request.Token = token
			_, refusal = target.Execute(c.ctx, request)
		}
		_, err := target.Commit(c.ctx, &gateway.CommitRequest{Token: token})
		if status.Code(refusal) != codes.InvalidArgument || status.Code(err) != codes.Aborted {
			t.Errorf("request %.300v returned %v and the commit after it %v, expected InvalidArgument and Aborted", request, refusal, err)
		}
	}
	c.requireRows(nil)

	begun := c.beginOnGateway(target, "alice")
	_, beginErr := target.Begin(c.ctx, addUnknownField(&gateway.BeginRequest{Key: key}))
	_, getErr := target.Get(c.ctx, addUnknownField(&gateway.GetRequest{Key: key}))
	_, rollbackErr := target.Rollback(c.ctx, addUnknownField(&gateway.RollbackRequest{Token: begun.Token}))
	_, statusErr := target.GetStatus(c.ctx, addUnknownField(&gateway.GetStatusRequest{TransactionId: begun.TransactionId}))
	stream, err := target.Scan(c.ctx, &gateway.ScanRequest{Range: addUnknownField(&gateway.Range{})})
	c.requireSuccess(err)
	_, scanErr := stream.Recv()
	for _, err := range []error{beginErr, getErr, rollbackErr, statusErr, scanErr} {
		c.requireCode(err, codes.InvalidArgument)
	}
	_, err = target.Commit(c.ctx, &gateway.CommitRequest{Token: begun.Token})
	c.requireSuccess(err)
	_, err = target.Commit(c.ctx, addUnknownField(&gateway.CommitRequest{Token: begun.Token}))
	c.requireCode(err, codes.AlreadyExists)
}

func TestPythonReceivesErrorsAboutLongestKeys(t *testing.T) {
	python := findPython(t)
	c := startCluster(t)
	command := c.newPythonCommand(python, c.generatePythonStubs(python), "testdata/long_keys.py", c.Nodes[0].GatewayAddress)
	c.requireSuccess(command.Run())
}
