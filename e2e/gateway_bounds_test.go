package e2e

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/handoffdb/handoffdb/api/gateway"
)

func TestGatewayRefusesUnusedBoundOfZero(t *testing.T) {
	c := startCluster(t)
	target := c.connectGateways()[0]
	c.commitRows(rows{"alice": "100"})
	for text, expected := range map[string]codes.Code{
		"kind: ADD delta: -130 floor: 0":                           codes.InvalidArgument,
		"kind: ADD delta: 30 ceiling: 0":                           codes.InvalidArgument,
		"kind: ADD_WITH_FLOOR delta: 30 ceiling: 0":                codes.InvalidArgument,
		"kind: ADD_WITH_CEILING delta: -130 floor: 0 ceiling: 500": codes.InvalidArgument,
		"kind: ADD_WITH_FLOOR delta: -130 floor: 0":                codes.FailedPrecondition,
		"kind: ADD_WITH_FLOOR delta: -130":                         codes.FailedPrecondition,
		"kind: ADD_WITH_CEILING delta: 30":                         codes.FailedPrecondition,
	} {
		operation := &gateway.Operation{}
		c.requireSuccess(prototext.Unmarshal([]byte(`key: "alice" `+text), operation))
		_, err := target.Commit(c.ctx, &gateway.CommitRequest{Token: c.beginOnGateway(target, "alice").Token, Operations: []*gateway.Operation{operation}})
		c.requireCode(err, expected)
	}
	c.requireRows(rows{"alice": "100"})
}
