package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	gatewayservice "github.com/handoffdb/handoffdb/internal/gateway"
)

// absentValue stands for an absent key in the model.
const absentValue = "(absent)"

// keyStep is a statement, or else an operation of the commit, on one key.
type keyStep struct {
	// verb is get, lock, scan, put or delete for a statement.
	verb  string
	kind  gateway.Operation_Kind
	value string
	delta int64
}

var keySteps = []keyStep{
	{verb: "get"}, {verb: "lock"}, {verb: "scan"}, {verb: "put", value: "2"}, {verb: "delete"},
	{kind: gateway.Operation_PUT, value: "5"}, {kind: gateway.Operation_DELETE}, {kind: gateway.Operation_INSERT, value: "text"},
	{kind: gateway.Operation_REQUIRE_ABSENT}, {kind: gateway.Operation_REQUIRE_PRESENT}, {kind: gateway.Operation_REQUIRE_EQUAL, value: "5"},
	{kind: gateway.Operation_ADD, delta: 5}, {kind: gateway.Operation_ADD, delta: -5}, {kind: gateway.Operation_ADD, delta: math.MaxInt64},
	// The floor is 0, so a balance of 5 covers one such debit.
	{kind: gateway.Operation_ADD_WITH_FLOOR, delta: -3},
}

func (s keyStep) isStatement() bool { return s.verb != "" }

func (s keyStep) isAdd() bool { return s.delta != 0 }

func (s keyStep) isOverwrite() bool {
	return s.kind == gateway.Operation_PUT || s.kind == gateway.Operation_DELETE || s.kind == gateway.Operation_INSERT
}

func (s keyStep) isWriteOperation() bool { return s.isAdd() || s.isOverwrite() }

// isSatisfiedBy is true for a step without a condition.
func (s keyStep) isSatisfiedBy(value string) bool {
	switch s.kind {
	case gateway.Operation_INSERT, gateway.Operation_REQUIRE_ABSENT:
		return value == absentValue
	case gateway.Operation_REQUIRE_PRESENT:
		return value != absentValue
	}
	return s.kind != gateway.Operation_REQUIRE_EQUAL || value == s.value
}

// orderCase is one transaction, which executes steps on key and also writes witnessKey.
type orderCase struct {
	key, witnessKey, initialValue string
	steps                         []keyStep
}

// orderResult holds what a transaction read, and its result as a status code.
type orderResult struct {
	reads []string
	code  codes.Code
}

// runModel follows the manual, and returns the key's last value too.
func (o orderCase) runModel() (result orderResult, value string) {
	value, operations := o.initialValue, o.steps
	for ; len(operations) > 0 && operations[0].isStatement(); operations = operations[1:] {
		if step := operations[0]; step.verb == "put" || step.verb == "delete" {
			value = cmp.Or(step.value, absentValue)
		} else {
			result.reads = append(result.reads, value)
		}
	}
	for index, step := range operations {
		if step.isStatement() || step.isOverwrite() && slices.ContainsFunc(operations[:index], keyStep.isAdd) {
			return orderResult{result.reads, codes.InvalidArgument}, value
		}
		if !step.isSatisfiedBy(value) {
			result.code = codes.FailedPrecondition
		}
	}
	for index, step := range operations {
		code := codes.OK
		switch {
		case !step.isSatisfiedBy(value) && slices.ContainsFunc(operations[index:], keyStep.isWriteOperation):
			code = codes.FailedPrecondition
		case step.isOverwrite():
			value = cmp.Or(step.value, absentValue)
		case step.isAdd():
			value, code = addInModel(value, step)
		}
		result.code = cmp.Or(result.code, code)
	}
	return result, value
}

func addInModel(value string, step keyStep) (string, codes.Code) {
	sum, isInteger := new(big.Int).SetString(strings.Replace(value, absentValue, "0", 1), 10)
	switch {
	case !isInteger || !sum.Add(sum, big.NewInt(step.delta)).IsInt64():
		return value, codes.InvalidArgument
	case step.kind == gateway.Operation_ADD_WITH_FLOOR && sum.Sign() < 0:
		return value, codes.FailedPrecondition
	}
	return sum.String(), codes.OK
}

// listOrderCases returns all pairs and triples of steps for an absent and a present key.
// Every third case has its witness on the other partition.
func listOrderCases(isSupported func(steps []keyStep) bool) (cases []orderCase) {
	addCases := func(steps ...keyStep) {
		for _, initialValue := range []string{absentValue, "5"} {
			if index := len(cases); isSupported(steps) {
				cases = append(cases, orderCase{fmt.Sprintf("a%05d", index), fmt.Sprintf("%c%05d", "bbz"[index%3], index), initialValue, steps})
			}
		}
	}
	for _, first := range keySteps {
		for _, second := range keySteps {
			addCases(first, second)
			for _, third := range keySteps {
				addCases(first, second, third)
			}
		}
	}
	return cases
}

// checkOrderCases compares each result of execute, and the rows afterwards, with the model.
func (c *testCluster) checkOrderCases(isSupported func([]keyStep) bool, execute func(orderCase) orderResult) {
	cases, initialRows, expectedRows := listOrderCases(isSupported), rows{}, rows{}
	for _, testCase := range cases {
		if testCase.initialValue != absentValue {
			initialRows[testCase.key] = testCase.initialValue
		}
	}
	c.commitRows(initialRows)
	var group errgroup.Group
	group.SetLimit(32)
	for _, testCase := range cases {
		expected, value := testCase.runModel()
		if expected.code == codes.OK {
			expectedRows[testCase.witnessKey] = "1"
		} else {
			value = testCase.initialValue
		}
		if value != absentValue {
			expectedRows[testCase.key] = value
		}
		group.Go(func() error {
			if actual := execute(testCase); actual.code != expected.code || !slices.Equal(actual.reads, expected.reads) {
				return fmt.Errorf("case %+v has the result %v, expected %v", testCase, actual, expected)
			}
			return nil
		})
	}
	c.requireSuccess(group.Wait())
	c.requireRows(expectedRows)
}

func (o orderCase) newOperation(step keyStep) *gateway.Operation {
	return &gateway.Operation{Kind: step.kind, Key: []byte(o.key), Value: []byte(step.value), Delta: step.delta}
}

func (o orderCase) convertStep(step keyStep) client.Operation {
	converted, _ := gatewayservice.ConvertOperations([]*gateway.Operation{o.newOperation(step)}) // All keySteps are valid.
	return converted[0]
}

func getResultCode(err error) codes.Code {
	if err == nil {
		return codes.OK
	}
	code, _ := gatewayservice.ClassifyError(err)
	return code
}

func formatRead(value []byte) string { return cmp.Or(string(value), absentValue) }

func TestApplyExecutesOperationsOnOneKeyInOrder(t *testing.T) {
	c := startCluster(t)
	hasOnlyOperations := func(steps []keyStep) bool { return !slices.ContainsFunc(steps, keyStep.isStatement) }
	c.checkOrderCases(hasOnlyOperations, func(o orderCase) orderResult {
		operations := []client.Operation{client.Put([]byte(o.witnessKey), []byte("1"))}
		for _, step := range o.steps {
			operations = append(operations, o.convertStep(step))
		}
		return orderResult{code: getResultCode(c.store.Apply(c.ctx, operations...))}
	})
}

func TestConditionsGuardStateBeforeCommitAndBetweenWrites(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "100"})
	key, ledger, before, after := []byte("alice"), []byte("ledger"), []byte("100"), []byte("90")
	for name, operations := range map[string][]client.Operation{
		"two inserts":         {client.Insert(ledger, before), client.Insert(ledger, after)},
		"two compare-and-set": {client.RequireEqual(key, before), client.Put(key, after), client.RequireEqual(key, before), client.Put(key, after)},
		"guard after write":   {client.Put(ledger, after), client.RequirePresent(ledger)},
	} {
		if err := c.store.Apply(c.ctx, operations...); getResultCode(err) != codes.FailedPrecondition {
			t.Errorf("%s: Apply returned %v, expected a failed condition", name, err)
		}
	}
	c.requireSuccess(c.store.Apply(c.ctx, client.Put(key, after), client.RequireEqual(key, before)))
	c.requireRows(rows{"alice": "90"})
}

// runOnTxn ignores the errors of the steps, and passes a last operation to Commit.
func (o orderCase) runOnTxn(ctx context.Context, txn *client.Txn) (reads []string, err error) {
	key := []byte(o.key)
	_ = txn.Put(ctx, []byte(o.witnessKey), []byte("1"))
	for index, step := range o.steps {
		switch step.verb {
		case "get", "lock":
			get := txn.Get
			if step.verb == "lock" {
				get = txn.GetForUpdate
			}
			if value, _, err := get(ctx, key); err == nil {
				reads = append(reads, formatRead(value))
			}
		case "scan":
			if scanned, err := collectRows(txn.Scan(ctx, key, []byte(o.key+"0"))); err == nil {
				reads = append(reads, cmp.Or(scanned[o.key], absentValue))
			}
		case "put":
			_ = txn.Put(ctx, key, []byte(step.value))
		case "delete":
			_ = txn.Delete(ctx, key)
		default:
			if index == len(o.steps)-1 {
				return reads, txn.Commit(ctx, o.convertStep(step))
			}
			_ = txn.Apply(ctx, o.convertStep(step))
		}
	}
	return reads, txn.Commit(ctx)
}

func TestTxnExecutesStepsOnOneKeyInOrderOrCommitsNothing(t *testing.T) {
	c := startCluster(t)
	c.checkOrderCases(func([]keyStep) bool { return true }, func(o orderCase) (result orderResult) {
		result.code = getResultCode(c.store.Run(c.ctx, func(txn *client.Txn) (err error) {
			result.reads, err = o.runOnTxn(c.ctx, txn)
			return err
		}))
		return result
	})
}

// runOnGateway uses the client's detached transactions, on which the gateway is built.
func (o orderCase) runOnGateway(ctx context.Context, target gateway.GatewayClient) (reads []string, err error) {
	key := []byte(o.key)
	begun, err := target.Begin(ctx, &gateway.BeginRequest{Key: key, TimeoutMs: uint32(testTimeout.Milliseconds())})
	commit := &gateway.CommitRequest{Token: begun.GetToken(), Operations: []*gateway.Operation{newCredit(o.witnessKey)}}
	for _, step := range o.steps {
		if err != nil {
			return reads, err
		}
		request := &gateway.ExecuteRequest{Token: commit.Token}
		switch step.verb {
		case "get", "lock":
			request.Reads = []*gateway.Read{{Key: key, ForUpdate: step.verb == "lock"}}
		case "scan":
			request.Scan = &gateway.Range{Start: key, End: []byte(o.key + "0")}
		case "put", "delete":
			request.Writes = []*gateway.Write{{Key: key, Value: []byte(step.value), Delete: step.verb == "delete"}}
		default:
			commit.Operations = append(commit.Operations, o.newOperation(step))
			continue
		}
		var response *gateway.ExecuteResponse
		response, err = target.Execute(ctx, request)
		switch commit.Token = response.GetToken(); {
		case len(response.GetValues()) > 0:
			reads = append(reads, formatRead(response.Values[0].Value))
		case len(response.GetRows()) > 0:
			reads = append(reads, formatRead(response.Rows[0].Value))
		case request.Scan != nil:
			reads = append(reads, absentValue)
		}
	}
	if err == nil {
		_, err = target.Commit(ctx, commit)
	}
	return reads, err
}

func TestGatewayExecutesStepsOnOneKeyInOrder(t *testing.T) {
	c := startCluster(t)
	target := c.connectGateways()[0]
	hasStatementsFirst := func(steps []keyStep) bool {
		index := slices.IndexFunc(steps, func(step keyStep) bool { return !step.isStatement() })
		return index < 0 || !slices.ContainsFunc(steps[index:], keyStep.isStatement)
	}
	c.checkOrderCases(hasStatementsFirst, func(o orderCase) orderResult {
		for {
			reads, err := o.runOnGateway(c.ctx, target)
			if code := status.Code(err); code != codes.Aborted && code != codes.ResourceExhausted {
				return orderResult{reads, code}
			}
		}
	})
}

// runOnCommandLine sends all steps and a commit to "txn", whatever it answers.
func (o orderCase) runOnCommandLine(c *testCluster) (result orderResult) {
	input := "put " + o.witnessKey + " 1\n"
	for _, step := range o.steps {
		input += map[string]string{
			"get": "get KEY", "scan": "scan KEY KEY0", "put": "put KEY " + step.value, "delete": "delete KEY",
			"": "add KEY " + strconv.FormatInt(step.delta, 10),
		}[step.verb] + "\n"
	}
	command := c.newCommand("txn")
	command.Stdin, command.Stderr = strings.NewReader(strings.ReplaceAll(input, "KEY", o.key)+"commit\n"), nil
	output, err := command.Output()
	for line := range strings.Lines(string(output)) {
		var answer struct {
			Found *bool
			Value string
			Rows  []struct{ Value string }
		}
		err = errors.Join(err, json.Unmarshal([]byte(line), &answer))
		if len(answer.Rows) > 0 {
			answer.Value = answer.Rows[0].Value
		}
		if answer.Found != nil || answer.Rows != nil {
			result.reads = append(result.reads, cmp.Or(answer.Value, absentValue))
		}
	}
	if err != nil && strings.Contains(string(output), "invalid request") {
		result.code = codes.InvalidArgument
	} else if err != nil {
		result.code = codes.Unknown
	}
	return result
}

func TestTxnCommandExecutesStatementsOnOneKeyInOrderOrCommitsNothing(t *testing.T) {
	c := startCluster(t)
	hasOnlyCommandStatements := func(steps []keyStep) bool {
		return !slices.ContainsFunc(steps, func(step keyStep) bool {
			return step.verb == "lock" || !step.isStatement() && (step.kind != gateway.Operation_ADD || step.delta == 5)
		})
	}
	c.checkOrderCases(hasOnlyCommandStatements, func(o orderCase) orderResult { return o.runOnCommandLine(c) })
}
