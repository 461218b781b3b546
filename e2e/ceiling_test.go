package e2e

import (
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/handoffdb/handoffdb/api/gateway"
)

func TestBoundsHoldInGatewayAndCommandLine(t *testing.T) {
	c := startCluster(t)
	target := c.connectGateways()[0]
	for _, testCase := range []struct {
		kind                  gateway.Operation_Kind
		delta, floor, ceiling int64
		expected              codes.Code
	}{
		{gateway.Operation_ADD_WITH_CEILING, 1, 0, 0, codes.FailedPrecondition},
		{gateway.Operation_ADD_WITH_CEILING, 10, 0, 10, codes.OK},
		{gateway.Operation_ADD_WITH_BOUNDS, 1, 0, 10, codes.FailedPrecondition},
		{gateway.Operation_ADD_WITH_BOUNDS, -11, 0, 10, codes.FailedPrecondition},
		{gateway.Operation_ADD_WITH_BOUNDS, -3, 7, 7, codes.OK},
		{gateway.Operation_ADD_WITH_BOUNDS, 0, 8, 7, codes.InvalidArgument},
		{gateway.Operation_ADD_WITH_CEILING, 1, 1, 10, codes.InvalidArgument},
		{gateway.Operation_ADD_WITH_FLOOR, 1, 0, 10, codes.InvalidArgument},
	} {
		add := &gateway.Operation{Kind: testCase.kind, Key: []byte("alice"), Delta: testCase.delta}
		if testCase.floor != 0 {
			add.OptionalFloor = &gateway.Operation_Floor{Floor: testCase.floor}
		}
		if testCase.ceiling != 0 {
			add.OptionalCeiling = &gateway.Operation_Ceiling{Ceiling: testCase.ceiling}
		}
		_, err := target.Commit(c.ctx, &gateway.CommitRequest{Token: c.beginOnGateway(target, "alice").Token, Operations: []*gateway.Operation{add}})
		if status.Code(err) != testCase.expected {
			t.Errorf("Commit of {%v} returned %v, expected code %s", add, err, testCase.expected)
		}

		statement := "add bob " + strconv.FormatInt(add.Delta, 10)
		if testCase.kind == gateway.Operation_ADD_WITH_BOUNDS {
			statement += " floor " + strconv.FormatInt(add.GetFloor(), 10)
		} else if testCase.expected == codes.InvalidArgument {
			continue
		}
		output, err := c.newCommand("txn", "-e", statement+" ceiling "+strconv.FormatInt(add.GetCeiling(), 10)).Output()
		if (err == nil) != (testCase.expected == codes.OK) || strings.Contains(string(output), "condition") != (testCase.expected == codes.FailedPrecondition) {
			t.Errorf("txn with {%v} returned %v and %s, expected the result %s", add, err, output, testCase.expected)
		}
	}
	c.requireRows(rows{"alice": "7", "bob": "7"})
}
