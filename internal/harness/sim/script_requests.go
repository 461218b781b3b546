package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func NewPutsStatement(value string, keys ...[]byte) *api.Statement {
	statement := &api.Statement{}
	for _, key := range keys {
		statement.Mutations = append(statement.Mutations, &api.Mutation{Key: key, Value: []byte(value)})
	}
	return statement
}

func (s *Script) BeginAtFirstKey() client.Token {
	_, token, err := s.Store.BeginDetached(s.NewContext(), FirstKey, nil, client.WithTimeout(10*time.Second))
	s.RequireSuccess("begin", err)
	return token
}

// CommitWithUnknownOutcome runs a commit that must time out.
func (s *Script) CommitWithUnknownOutcome(operations ...client.Operation) client.TransactionID {
	txn := s.Store.Begin()
	defer txn.Rollback()
	err := txn.Commit(s.Control.NewTimeoutContext(100*time.Millisecond), operations...)
	unknown, isUnknown := errors.AsType[*client.OutcomeUnknownError](err)
	s.Require(isUnknown, "Commit returned %v, expected an unknown outcome", err)
	return unknown.TransactionID
}

// RunWrites writes to partitions 1 and 2 in an open loop, and returns the longest latency.
func (s *Script) RunWrites(duration time.Duration) (maxLatency time.Duration) {
	var writes []*Future
	for endTime := s.Now + duration; s.Now < endTime; s.SleepFor(degradedWriteInterval) {
		key, startTime := fmt.Appendf(nil, "%c%d", "bn"[len(writes)%2], len(writes)), s.Now
		writes = append(writes, s.Control.StartTask(func() error {
			err := s.Store.Put(s.NewContext(), key, key)
			maxLatency = max(maxLatency, s.Now-startTime)
			return err
		}))
	}
	for _, write := range writes {
		s.RequireSuccess("put", s.WaitForTask("a write", write))
	}
	return maxLatency
}

func NewPutStatement(key []byte, value string) *api.Statement {
	return &api.Statement{Mutations: []*api.Mutation{{Key: key, Value: []byte(value)}}}
}

func (s *Script) LockKeys(keys ...[]byte) *client.Txn {
	txn := s.Store.Begin()
	_, err := txn.GetManyForUpdate(s.NewContext(), keys...)
	s.RequireSuccess("lock keys", err)
	return txn
}

func (s *Script) WaitForAll(name string, tasks []*Future) {
	for _, task := range tasks {
		s.RequireSuccess(name, s.WaitForTask(name, task))
	}
}

const CopiedTransactionCount, CopiedValueBytes = 20, 1000

// NewCopyConfig gives each transaction of OpenCopiedTransactions a chunk of its own.
func NewCopyConfig() ClusterConfig {
	config := NewScriptConfig()
	config.Settings.BulkBytes = CopiedValueBytes
	return config
}

// OpenCopiedTransactions opens transactions on partition 1, and returns the function
// that commits them.
func (s *Script) OpenCopiedTransactions() (commitAll func()) {
	var transactions []*client.Txn
	for index := range CopiedTransactionCount {
		txn := s.Store.Begin(client.WithoutRebuild())
		s.RequireSuccess("put", txn.Put(s.NewContext(), fmt.Appendf(nil, "c%d", index), make([]byte, CopiedValueBytes)))
		s.RequireSuccess("flush", txn.Flush(s.NewContext()))
		transactions = append(transactions, txn)
	}
	return func() {
		for _, txn := range transactions {
			s.RequireSuccess("commit", txn.Commit(s.NewContext()))
		}
	}
}

const (
	// StatementTimeout ends a call that waits for a partition without a majority.
	StatementTimeout = 500 * time.Millisecond
	// MaxReleaseDelay covers an election and a sweep of the contexts.
	MaxReleaseDelay = time.Second
)

func (s *Script) BeginWithLocks(keys ...[]byte) *client.Txn {
	txn := s.Store.Begin()
	_, err := txn.GetManyForUpdate(s.NewContext(), keys...)
	s.RequireSuccess("lock keys", err)
	return txn
}

// CommitPair writes both keys in one transaction, whose home is the partition of homeKey.
func (s *Script) CommitPair(homeKey, otherKey []byte, value string) client.TransactionID {
	txn := s.Store.Begin()
	err := errors.Join(txn.Put(s.NewContext(), homeKey, []byte(value)), txn.Put(s.NewContext(), otherKey, []byte(value)), txn.Commit(s.NewContext()))
	s.RequireSuccess("commit", err)
	return txn.ID()
}

func (s *Script) RequireWritable(key []byte) {
	s.RequireSuccess("put "+string(key), s.Store.Put(s.Control.NewTimeoutContext(FailoverTimeout), key, []byte("written")))
}

func NewIncrements(keys [][]byte) (operations []client.Operation) {
	for _, key := range keys {
		operations = append(operations, client.Add(key, 1))
	}
	return operations
}

// StartPayment commits on both partitions, with keys that no other index uses.
func (s *Script) StartPayment(store *client.Client, index int, timeout time.Duration) *Future {
	return s.Control.StartTask(func() error {
		return store.Apply(s.Control.NewTimeoutContext(timeout),
			client.Put(fmt.Appendf(nil, "b%d", index), []byte("debit")), client.Put(fmt.Appendf(nil, "y%d", index), []byte("credit")))
	})
}

func (s *Script) CommitKeys(keys ...[]byte) client.TransactionID {
	var operations []client.Operation
	for _, key := range keys {
		operations = append(operations, client.Add(key, 1))
	}
	txn := s.Store.Begin()
	s.RequireSuccess("commit", txn.Commit(s.NewContext(), operations...))
	return txn.ID()
}

func (s *Script) NewPutCommit(value string) (client.TransactionID, *api.Request) {
	id := api.NewTransactionTag(s.GetMachine(1).Process.Node.GetClusterRecord().GetClusterIdentity()).Mark(api.NewTransactionID(s.Control.GetWallTime(), 1, 1))
	return id, &api.Request{PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Commit{Commit: &api.Commit{
		Header: &api.TransactionHeader{Id: id[:], Sequence: 1, TimeoutMs: 60_000}, Participants: []uint64{1},
		Mutations: []*api.Mutation{{Key: FirstKey, Value: []byte(value)}},
	}}}
}
