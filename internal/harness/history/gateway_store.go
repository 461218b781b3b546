package history

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

const (
	// gatewayCallTimeout is how long one gateway may take before the call is resent.
	// It is shorter than a silent failover, so several copies then wait for a leader.
	gatewayCallTimeout = 500 * time.Millisecond
	// maxShortCallTimeout is about the duration of a commit. It makes the first copy
	// of a call run concurrently with the second.
	maxShortCallTimeout = 3 * time.Millisecond
	// resendInterval is the mean number of calls per short timeout, and per discarded answer.
	resendInterval = 12
	// resendDelay keeps a worker from spinning while all gateways are down.
	resendDelay = time.Millisecond
)

// errNoAnswer reports that no gateway gave a definite answer before the context ended.
var errNoAnswer = errors.New("no definite answer")

var statusesByGatewayStatus = map[gatewayapi.Status]client.Status{
	gatewayapi.Status_STATUS_COMMITTED: client.StatusCommitted,
	gatewayapi.Status_STATUS_ABORTED:   client.StatusAborted,
	gatewayapi.Status_STATUS_EXPIRED:   client.StatusExpired,
	gatewayapi.Status_STATUS_UNDECIDED: client.StatusUndecided,
}

// gatewayStore is one worker's use of the gateways, under the rules for the caller in
// docs/gateway.md.
type gatewayStore struct {
	*worker
	selectGateway func() gatewayapi.GatewayClient
	// stepContext is that of the current step, which a rollback outlasts.
	stepContext context.Context
	// abortedToken gives the next transaction the age of the last aborted one.
	abortedToken []byte
}

// gatewayMethod is a unary method of gatewayapi.GatewayClient.
type gatewayMethod[Request, Response any] = func(gatewayapi.GatewayClient, context.Context, Request, ...grpc.CallOption) (Response, error)

// callGateways sends request to one gateway after another until it has a definite
// answer. It discards some of those, as a network would.
func callGateways[Request, Response any](ctx context.Context, s *gatewayStore, method gatewayMethod[Request, Response], request Request, options ...grpc.CallOption) (Response, error) {
	for {
		timeout := gatewayCallTimeout
		if s.drawChance(resendInterval) {
			timeout = time.Duration(s.random.Int64N(int64(maxShortCallTimeout)))
		}
		callContext, cancel := withTimeout(ctx, timeout)
		response, err := method(s.selectGateway(), callContext, request, options...)
		cancel()
		switch status.Code(err) {
		case codes.OK, codes.Aborted, codes.FailedPrecondition:
			if !s.drawChance(resendInterval) {
				return response, err
			}
		case codes.InvalidArgument, codes.AlreadyExists:
			s.recordRefusal(fmt.Errorf("a gateway refused a valid %T of worker %d: %w", request, s.index, err))
		}
		if platform.FromContext(ctx).Sleep(ctx, resendDelay) != nil {
			return *new(Response), errors.Join(errNoAnswer, err)
		}
	}
}

func (s *gatewayStore) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	response, err := callGateways(ctx, s, gatewayapi.GatewayClient.Get, &gatewayapi.GetRequest{Key: key})
	return response.GetValue(), response.GetFound(), err
}

// Scan tries one gateway, since another would read a different instant.
func (s *gatewayStore) Scan(ctx context.Context, start, end []byte) iter.Seq2[client.Row, error] {
	return s.scanRange(ctx, &gatewayapi.Range{Start: start, End: end})
}

func (s *gatewayStore) ScanReverse(ctx context.Context, start, end []byte) iter.Seq2[client.Row, error] {
	return s.scanRange(ctx, &gatewayapi.Range{Start: start, End: end, Reverse: true})
}

func (s *gatewayStore) scanRange(ctx context.Context, bounds *gatewayapi.Range) iter.Seq2[client.Row, error] {
	return func(yield func(client.Row, error) bool) {
		ctx, cancel := withTimeout(ctx, gatewayCallTimeout)
		defer cancel()
		stream, err := s.selectGateway().Scan(ctx, &gatewayapi.ScanRequest{Range: bounds})
		for err == nil {
			var page *gatewayapi.ScanResponse
			if page, err = stream.Recv(); !yieldRows(page.GetRows(), yield) {
				return
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(client.Row{}, err)
		}
	}
}

func yieldRows(rows []*gatewayapi.Row, yield func(client.Row, error) bool) (shouldContinue bool) {
	for _, row := range rows {
		if !yield(client.Row{Key: row.Key, Value: row.Value}, nil) {
			return false
		}
	}
	return true
}

func (s *gatewayStore) GetStatus(ctx context.Context, id client.TransactionID) (client.Status, error) {
	return s.sendStatusRequest(ctx, &gatewayapi.GetStatusRequest{TransactionId: id.String()})
}

func (s *gatewayStore) Inspect(ctx context.Context, id client.TransactionID) (client.Status, error) {
	return s.sendStatusRequest(ctx, &gatewayapi.GetStatusRequest{TransactionId: id.String(), Inspect: true})
}

func (s *gatewayStore) sendStatusRequest(ctx context.Context, request *gatewayapi.GetStatusRequest) (client.Status, error) {
	response, err := callGateways(ctx, s, gatewayapi.GatewayClient.GetStatus, request)
	return statusesByGatewayStatus[response.GetStatus()], err
}

func (s *gatewayStore) beginTransaction(a *attempt, timeout time.Duration, _ bool) transaction {
	a.record.UsesGateways = true
	return &gatewayTransaction{store: s, attempt: a, timeout: timeout}
}

func (s *gatewayStore) commitOperations(ctx context.Context, a *attempt, operations []*commitOperation) error {
	txn := s.beginTransaction(a, s.config.TransactionTimeout, false)
	defer txn.Rollback()
	if err := txn.addOperations(ctx, operations); err != nil {
		return err
	}
	a.publishID(txn.ID())
	return txn.commit(ctx)
}
