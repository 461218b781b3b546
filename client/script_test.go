package client

import (
	"context"
	"errors"
	"iter"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

type step = platformtest.Step

// scenario is a client whose cluster follows a script. Partition 1 holds the keys
// below "m", and partition 2 the others. Node 1 leads both.
type scenario struct {
	*testing.T
	*platformtest.Script
	ctx    context.Context
	client *Client
}

func runScenario(t *testing.T, body func(*scenario)) {
	synctest.Test(t, func(t *testing.T) {
		script := platformtest.NewScript(t, platformtest.NewRoute(1, 1, "", "m"), platformtest.NewRoute(2, 1, "m", ""))
		connected, err := Connect(script.GetContext(), Config{Endpoints: platformtest.Endpoints})
		if err != nil {
			t.Fatalf("Connect: %v", err)
		}
		defer connected.Close()
		// The script covers only the requests of body.
		defer connected.router.Close()
		body(&scenario{t, script, t.Context(), connected})
	})
}

// expect appends a request to node 1, which response answers unless it is nil.
func (s *scenario) expect(request string, response *api.Response) {
	s.Expect(step{Request: "n1 " + request, Response: response})
}

// splitFirstPartition moves ["f", "m") to partition 3, and returns the response of
// partition 1 to a stale request.
func (s *scenario) splitFirstPartition() *api.Response {
	parent := platformtest.NewRoute(1, 2, "", "f")
	s.SetRoutes(parent, platformtest.NewRoute(3, 2, "f", "m"), platformtest.NewRoute(2, 1, "m", ""))
	return platformtest.NewErrorResponse(api.ErrorCode_ERROR_CODE_RANGE_CHANGED, parent)
}

func (s *scenario) requireSuccess(err error) {
	s.Helper()
	if err != nil {
		s.Fatalf("unexpected error: %v", err)
	}
}

func (s *scenario) requireAborted(err, cause error) {
	s.Helper()
	if !IsRetryable(err) || !errors.Is(err, cause) {
		s.Fatalf("error is %v, expected a retryable abort caused by: %v", err, cause)
	}
}

func requireErrorType[E error](s *scenario, err error) E {
	s.Helper()
	typed, ok := errors.AsType[E](err)
	if !ok {
		s.Fatalf("error is %v, expected a %T", err, typed)
	}
	return typed
}

func checkErrorType[E error](s *scenario, err error) {
	s.Helper()
	_ = requireErrorType[E](s, err)
}

// lockKeys reads the space-separated keys for update, and checks their values.
func (s *scenario) lockKeys(txn *Txn, keys, expected string) {
	s.Helper()
	var list [][]byte
	for key := range strings.FieldsSeq(keys) {
		list = append(list, []byte(key))
	}
	values, err := txn.GetManyForUpdate(s.ctx, list...)
	s.requireSuccess(err)
	var actual []string
	for _, value := range values {
		if !value.Found {
			value.Value = []byte("-")
		}
		actual = append(actual, string(value.Value))
	}
	if strings.Join(actual, " ") != expected {
		s.Fatalf("values of %q are %q, expected %q", keys, actual, expected)
	}
}

func (s *scenario) putRow(txn *Txn, key, value string) {
	s.Helper()
	s.requireSuccess(txn.Put(s.ctx, []byte(key), []byte(value)))
}

// checkRows compares rows with space-separated KEY=VALUE pairs.
func (s *scenario) checkRows(rows iter.Seq2[Row, error], expected string) {
	s.Helper()
	var actual []string
	for row, err := range rows {
		s.requireSuccess(err)
		actual = append(actual, string(row.Key)+"="+string(row.Value))
	}
	if strings.Join(actual, " ") != expected {
		s.Fatalf("rows are %q, expected %q", actual, expected)
	}
}

var (
	contextLost = platformtest.NewErrorResponse(api.ErrorCode_ERROR_CODE_CONTEXT_LOST, nil)
	overloaded  = &api.Response{Error: &api.Error{Code: api.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: 50}}
	expired     = &api.Response{Outcome: &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_EXPIRED}}
	conflicted  = newAborted(api.AbortCause_ABORT_CAUSE_CONFLICT)
	refused     = newAborted(api.AbortCause_ABORT_CAUSE_SETTLED)
)

// newValues returns a response with space-separated values, of which "-" is absent.
func newValues(epoch uint64, values string) *api.Response {
	result := &api.ReadResult{}
	for value := range strings.FieldsSeq(values) {
		result.Values = append(result.Values, &api.Value{Found: value != "-", Value: []byte(strings.Trim(value, "-"))})
	}
	return &api.Response{Epoch: epoch, Result: result}
}

// newRows returns a response with space-separated KEY=VALUE pairs.
func newRows(epoch uint64, rows, resumeKey string) *api.Response {
	result := &api.ReadResult{ResumeKey: []byte(resumeKey)}
	for row := range strings.FieldsSeq(rows) {
		key, value, _ := strings.Cut(row, "=")
		result.Rows = append(result.Rows, &api.Row{Key: []byte(key), Value: []byte(value)})
	}
	return &api.Response{Epoch: epoch, Result: result}
}

func newPrepared(timestamp int64) *api.Response {
	return &api.Response{Outcome: &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_PREPARED, Timestamp: timestamp}}
}

func newCommitted(timestamp int64) *api.Response {
	return &api.Response{Outcome: &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_COMMITTED, Timestamp: timestamp}}
}

func newAborted(cause api.AbortCause) *api.Response {
	return &api.Response{Outcome: api.NewAbortedOutcome(cause)}
}
