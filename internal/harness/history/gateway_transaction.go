package history

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/gateway"
)

// maxBufferedBytes keeps the writes of one call far below the gateway's limit.
const maxBufferedBytes = 512 << 10

// gatewayTransaction buffers its writes like client.Txn, so that they travel with
// reads, alone, or with the commit.
type gatewayTransaction struct {
	store   *gatewayStore
	attempt *attempt
	timeout time.Duration
	// id and token are set once the transaction has been given a key.
	id    client.TransactionID
	token []byte

	writes        []*gatewayapi.Write
	bufferedBytes int
	operations    []*commitOperation
	// err is the failure of a statement, after which only Rollback makes a call.
	err error
	// isDecided is set once a gateway has reported the outcome.
	isDecided bool
}

func (t *gatewayTransaction) ID() client.TransactionID { return t.id }

// ensureToken begins the transaction, with its home at key, unless it has begun.
func (t *gatewayTransaction) ensureToken(ctx context.Context, key []byte) error {
	if t.token != nil || t.err != nil {
		return t.err
	}
	request := &gatewayapi.BeginRequest{Key: key, TimeoutMs: uint32(t.timeout.Milliseconds()), PreviousToken: t.store.abortedToken}
	request.SkipTokenReuseCheck = t.store.drawChance(2)
	response, err := callGateways(ctx, t.store, gatewayapi.GatewayClient.Begin, request)
	if err != nil {
		return err
	}
	t.token, t.store.abortedToken = response.Token, nil
	t.id, err = client.ParseTransactionID(response.TransactionId)
	return err
}

// executeStatement adds the token and the buffered writes to request.
func (t *gatewayTransaction) executeStatement(ctx context.Context, firstKey []byte, request *gatewayapi.ExecuteRequest) (*gatewayapi.ExecuteResponse, error) {
	if err := t.ensureToken(ctx, firstKey); err != nil {
		return nil, err
	}
	request.Token, request.Writes, t.writes, t.bufferedBytes = t.token, t.writes, nil, 0
	response, err := callGateways(ctx, t.store, gatewayapi.GatewayClient.Execute, request)
	if t.err = err; err == nil {
		t.token = response.Token
	} else if status.Code(err) == codes.Aborted {
		t.store.abortedToken, t.isDecided = t.token, true
	}
	return response, err
}

func (t *gatewayTransaction) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	values, err := t.GetMany(ctx, key)
	if err != nil {
		return nil, false, err
	}
	return values[0].Value, values[0].Found, nil
}

func (t *gatewayTransaction) GetMany(ctx context.Context, keys ...[]byte) ([]client.Value, error) {
	return t.readKeys(ctx, keys, false)
}

func (t *gatewayTransaction) GetManyForUpdate(ctx context.Context, keys ...[]byte) ([]client.Value, error) {
	return t.readKeys(ctx, keys, true)
}

func (t *gatewayTransaction) readKeys(ctx context.Context, keys [][]byte, isForUpdate bool) (values []client.Value, err error) {
	request := &gatewayapi.ExecuteRequest{}
	for _, key := range keys {
		request.Reads = append(request.Reads, &gatewayapi.Read{Key: key, ForUpdate: isForUpdate})
	}
	response, err := t.executeStatement(ctx, keys[0], request)
	for _, value := range response.GetValues() {
		values = append(values, client.Value{Found: value.Found, Value: value.Value})
	}
	return values, err
}

func (t *gatewayTransaction) Scan(ctx context.Context, start, end []byte) iter.Seq2[client.Row, error] {
	return t.scanRange(ctx, &api.RangeRead{Start: start, End: end})
}

func (t *gatewayTransaction) ScanReverse(ctx context.Context, start, end []byte) iter.Seq2[client.Row, error] {
	return t.scanRange(ctx, &api.RangeRead{Start: start, End: end, Reverse: true})
}

func (t *gatewayTransaction) DeleteRange(ctx context.Context, start, end []byte) error {
	for _, err := range t.scanRange(ctx, &api.RangeRead{Start: start, End: end, Delete: true}) {
		return err
	}
	return nil
}

func (t *gatewayTransaction) scanRange(ctx context.Context, bounds *api.RangeRead) iter.Seq2[client.Row, error] {
	return func(yield func(client.Row, error) bool) {
		for unread := bounds; ; {
			page := &gatewayapi.Range{Start: unread.Start, End: unread.End, Limit: uint32(max(t.store.drawRowLimit(), 0)), Reverse: bounds.Reverse}
			response, err := t.executeStatement(ctx, bounds.Start, &gatewayapi.ExecuteRequest{Scan: page, DeleteScanned: bounds.Delete})
			if err != nil {
				yield(client.Row{}, err)
			}
			if !yieldRows(response.GetRows(), yield) || len(response.GetResumeKey()) == 0 {
				return
			}
			unread = unread.GetPartAfter(response.ResumeKey)
		}
	}
}

func (t *gatewayTransaction) Put(ctx context.Context, key, value []byte) error {
	return t.bufferWrite(ctx, &gatewayapi.Write{Key: key, Value: value})
}

func (t *gatewayTransaction) Delete(ctx context.Context, key []byte) error {
	return t.bufferWrite(ctx, &gatewayapi.Write{Key: key, Delete: true})
}

func (t *gatewayTransaction) bufferWrite(ctx context.Context, write *gatewayapi.Write) error {
	t.writes = append(t.writes, write)
	if t.bufferedBytes += len(write.Value); t.bufferedBytes > maxBufferedBytes {
		return t.Flush(ctx)
	}
	return t.ensureToken(ctx, write.Key)
}

func (t *gatewayTransaction) Flush(ctx context.Context) error {
	if len(t.writes) == 0 {
		return t.err
	}
	_, err := t.executeStatement(ctx, t.writes[0].Key, &gatewayapi.ExecuteRequest{})
	return err
}

func (t *gatewayTransaction) addOperations(ctx context.Context, operations []*commitOperation) error {
	if t.operations = append(t.operations, operations...); len(operations) == 0 {
		return t.err
	}
	return t.ensureToken(ctx, operations[0].Key)
}

func (t *gatewayTransaction) commit(ctx context.Context) error {
	if t.token == nil || t.err != nil {
		return t.err
	}
	var writes []*commitOperation
	for _, write := range t.writes {
		kind := gatewayapi.Operation_PUT
		if write.Delete {
			kind = gatewayapi.Operation_DELETE
		}
		writes = append(writes, &commitOperation{Kind: kind, Key: write.Key, Value: write.Value})
	}
	var trailer metadata.MD
	request := &gatewayapi.CommitRequest{Token: t.token, Operations: slices.Concat(writes, t.operations)}
	_, err := callGateways(ctx, t.store, gatewayapi.GatewayClient.Commit, request, grpc.Trailer(&trailer))
	t.isDecided = !errors.Is(err, errNoAnswer)
	switch {
	case !t.isDecided:
		return &client.OutcomeUnknownError{TransactionID: t.id, Cause: err}
	case status.Code(err) == codes.FailedPrecondition:
		// A gateway of format version 3 sends no report.
		report := api.MustUnmarshal([]byte(strings.Join(trailer.Get(gateway.ConditionsTrailer), "")), &gatewayapi.ConditionReport{})
		return &client.ConditionError{Key: []byte(trailer.Get(gateway.FailedKeyTrailer)[0]), OtherFailedKeys: report.OtherFailedKeys, PassedKeys: report.PassedKeys}
	case err != nil:
		t.store.abortedToken = t.token
	}
	return err
}

// Rollback records the gateway's answer as that of a status query. It sometimes asks
// about a decided transaction too, which must not change the outcome.
func (t *gatewayTransaction) Rollback() {
	if t.token == nil || t.isDecided && !t.store.drawChance(4) {
		return
	}
	ctx, cancel := withTimeout(context.WithoutCancel(t.store.stepContext), gatewayCallTimeout)
	defer cancel()
	t.attempt.publishID(t.id)
	if response, err := callGateways(ctx, t.store, gatewayapi.GatewayClient.Rollback, &gatewayapi.RollbackRequest{Token: t.token}); err == nil {
		t.store.recordStatus(t.attempt.record, statusesByGatewayStatus[response.Status], true)
	}
}
