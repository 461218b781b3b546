package history

import (
	"context"
	"iter"
	"time"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/gateway"
)

// commitOperation is a client.Operation in a form that a gateway accepts too.
type commitOperation = gatewayapi.Operation

// reader is a store, a transaction or a *client.Snapshot.
type reader interface {
	Get(ctx context.Context, key []byte) (value []byte, found bool, err error)
	Scan(ctx context.Context, start, end []byte) iter.Seq2[client.Row, error]
	ScanReverse(ctx context.Context, start, end []byte) iter.Seq2[client.Row, error]
}

// store is what the Go client and the gateways have in common. It returns the errors
// of package client.
type store interface {
	reader
	GetStatus(ctx context.Context, id client.TransactionID) (client.Status, error)
	Inspect(ctx context.Context, id client.TransactionID) (client.Status, error)
	// beginTransaction and commitOperations act for the attempt a.
	beginTransaction(a *attempt, timeout time.Duration, canRebuild bool) transaction
	commitOperations(ctx context.Context, a *attempt, operations []*commitOperation) error
}

// transaction has the semantics of client.Txn.
type transaction interface {
	reader
	ID() client.TransactionID
	GetMany(ctx context.Context, keys ...[]byte) ([]client.Value, error)
	GetManyForUpdate(ctx context.Context, keys ...[]byte) ([]client.Value, error)
	Put(ctx context.Context, key, value []byte) error
	Delete(ctx context.Context, key []byte) error
	DeleteRange(ctx context.Context, start, end []byte) error
	Flush(ctx context.Context) error
	Rollback()
	addOperations(ctx context.Context, operations []*commitOperation) error
	commit(ctx context.Context) error
}

type clientStore struct{ *client.Client }

func (s clientStore) ScanReverse(ctx context.Context, start, end []byte) iter.Seq2[client.Row, error] {
	return s.Client.ScanReverse(ctx, start, end, 0)
}

func (s clientStore) beginTransaction(_ *attempt, timeout time.Duration, canRebuild bool) transaction {
	if canRebuild {
		return clientTransaction{s.Begin(client.WithTimeout(timeout))}
	}
	return clientTransaction{s.Begin(client.WithTimeout(timeout), client.WithoutRebuild())}
}

func (s clientStore) commitOperations(ctx context.Context, _ *attempt, operations []*commitOperation) error {
	converted, err := gateway.ConvertOperations(operations)
	if err != nil {
		return err
	}
	return s.Apply(ctx, converted...)
}

type clientTransaction struct{ *client.Txn }

func (t clientTransaction) addOperations(ctx context.Context, operations []*commitOperation) error {
	converted, err := gateway.ConvertOperations(operations)
	if err != nil {
		return err
	}
	return t.Apply(ctx, converted...)
}

func (t clientTransaction) commit(ctx context.Context) error { return t.Commit(ctx) }
