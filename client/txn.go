package client

import (
	"context"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// maxBufferedBytes is the size at which buffered writes are flushed. It bounds
	// the client's memory and the size of a statement.
	maxBufferedBytes = 512 << 10
)

// errEnded is the result of using a transaction after Rollback.
var errEnded = &InvalidError{"transaction has already ended"}

// Value is the result of reading a key.
type Value struct {
	Found bool
	Value []byte
}

// Row is a key with its value.
type Row struct {
	Key   []byte
	Value []byte
}

// Txn is a serializable transaction. It holds a lock on everything that it reads
// or writes until it ends. What it read is certain only once Commit returns nil.
//
// Any error ends the transaction, and later calls return the same error. So it never
// commits without one of its statements.
type Txn struct {
	client *Client
	// id is zero until the first key determines the home partition.
	id            TransactionID
	isIDRequested bool
	// startTime and priority are in Unix nanoseconds; beginTime and deadline are monotonic.
	startTime, priority int64
	beginTime, deadline time.Duration
	callerTimeout       callerTimeout
	expiresWhenIdle     bool
	// sessionNumber is 0 until a request names the client's session.
	sessionNumber uint64
	// detachedTimeout is the timeout of a detached transaction, and otherwise 0.
	detachedTimeout time.Duration
	// permissionBoundaries are those of the gateway's caller.
	permissionBoundaries [][]byte
	// resultBytes is what the call of a detached transaction has read.
	resultBytes int
	// clearResult drops the rows that a detached statement has collected.
	clearResult func()
	// isResultDiscarded is set once there was no memory for those rows.
	isResultDiscarded bool
	// sequence is the number of the latest request to any participant.
	sequence uint64
	// isStarted is set once a partition has answered a statement.
	isStarted bool

	// Invariant: the spans of the participants are disjoint, and the first is the
	// home partition. After the first request no participant is removed, since it may hold a context.
	participants []*participant
	hasWrites    bool
	// operationKeys holds the keys of all operations.
	operationKeys map[string]keyUsage
	// The sizes of all participants' buffers, operations and logs.
	bufferedBytes, operationBytes, logBytes int
	// canRebuild is set while the participants' logs are complete.
	canRebuild bool

	commitState
	rerunState
	// err is set once the transaction has ended.
	err error

	// admissionWait and caller only inform the diagnostics of the leaders.
	admissionWait time.Duration
	caller        string
}

// Begin starts a transaction without contacting the cluster. The caller must end
// it with Commit or Rollback. Most callers should use Run instead.
func (c *Client) Begin(options ...TxnOption) *Txn {
	c.counters.attempts.Add(1)
	settings := c.applyOptions(options)
	wallTime, now := max(c.platform.GetWallTime(), 0), c.platform.GetMonotonicTime()
	return &Txn{
		client:          c,
		startTime:       c.router.AdjustStartTime(wallTime),
		priority:        c.router.AdjustPriority(wallTime),
		beginTime:       now,
		deadline:        now + settings.timeout,
		canRebuild:      settings.canRebuild,
		expiresWhenIdle: settings.expiresWhenIdle,
		err:             validateTimeout(settings.timeout),
	}
}

func (t *Txn) isDetached() bool { return t.detachedTimeout != 0 }

// ID returns the ID for Client.GetStatus. It is zero until a method has been given
// a key. Calling ID before Commit makes the cluster record the outcome even if the
// transaction only reads one partition; otherwise such a transaction has no status, and
// its ID is zero after Commit.
func (t *Txn) ID() TransactionID {
	if t.isCommitted && !t.isCommitSent {
		return TransactionID{}
	}
	t.isIDRequested = true
	return t.id
}

// Get reads key under a shared lock.
func (t *Txn) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	return getSingleValue(t.GetMany(ctx, key))
}

// GetForUpdate reads key under an exclusive lock. Use it for a key that will be
// written: two transactions that both upgrade a shared lock conflict.
func (t *Txn) GetForUpdate(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	return getSingleValue(t.GetManyForUpdate(ctx, key))
}

func getSingleValue(values []Value, err error) ([]byte, bool, error) {
	if err != nil {
		return nil, false, err
	}
	return values[0].Value, values[0].Found, nil
}

// GetMany is like Get for each of keys, with all partitions read in parallel.
func (t *Txn) GetMany(ctx context.Context, keys ...[]byte) ([]Value, error) {
	return t.readKeys(ctx, keys, false)
}

// GetManyForUpdate is like GetMany, with exclusive locks.
func (t *Txn) GetManyForUpdate(ctx context.Context, keys ...[]byte) ([]Value, error) {
	return t.readKeys(ctx, keys, true)
}

func (t *Txn) readKeys(ctx context.Context, keys [][]byte, forUpdate bool) ([]Value, error) {
	if t.err != nil {
		return nil, t.err
	}
	for _, key := range keys {
		if err := t.validateAccess(key, nil); err != nil {
			return nil, t.failCall(err)
		}
	}
	for _, key := range keys {
		if _, err := t.ensureParticipant(ctx, key); err != nil {
			return nil, err
		}
	}
	values, reads, keyCopies := make([]Value, len(keys)), make([]api.KeyRead, len(keys)), slices.Concat(keys...)
	for index, key := range keys {
		reads[index].Key, reads[index].ForUpdate = keyCopies[:len(key)], forUpdate
		keyCopies = keyCopies[len(key):]
		p := t.findParticipant(key)
		if p.reads == nil {
			p.reads = make([]pendingRead, 0, min(len(keys), typicalRowCount))
		}
		p.reads = append(p.reads, pendingRead{&reads[index], &values[index]})
	}
	if err := t.executeStatements(ctx); err != nil {
		return nil, err
	}
	return values, nil
}

// Put sets key to value. It copies both. The write is buffered, and takes its lock
// when it travels with the partition's next read, with Flush or with Commit.
func (t *Txn) Put(ctx context.Context, key, value []byte) error {
	return t.bufferMutation(ctx, api.MutationKind_MUTATION_KIND_PUT, key, value)
}

// Delete removes key if it exists. It is buffered like Put.
func (t *Txn) Delete(ctx context.Context, key []byte) error {
	return t.bufferMutation(ctx, api.MutationKind_MUTATION_KIND_DELETE, key, nil)
}

func (t *Txn) bufferMutation(ctx context.Context, kind api.MutationKind, key, value []byte) error {
	if t.err != nil {
		return t.err
	}
	if err := t.validateAccess(key, value); err != nil {
		return t.failCall(err)
	}
	p, err := t.ensureParticipant(ctx, key)
	if err != nil {
		return err
	}
	if p.buffer == nil {
		p.buffer = make([]*api.Mutation, 0, typicalRowCount)
	}
	row := slices.Concat(key, value)
	p.buffer = append(p.buffer, &api.Mutation{Kind: kind, Key: row[:len(key)], Value: row[len(key):]})
	t.hasWrites = true
	if t.bufferedBytes += getRowSize(key, value); t.bufferedBytes > maxBufferedBytes {
		return t.Flush(ctx)
	}
	return nil
}

// Flush sends the buffered writes, and returns once they hold their locks.
func (t *Txn) Flush(ctx context.Context) error {
	if t.err != nil {
		return t.err
	}
	for _, p := range t.participants {
		p.isFlushing = len(p.buffer) > 0
	}
	return t.executeStatements(ctx)
}

// executeStatements completes the participants' pending statements. A failure
// ends the transaction, because the effect of a statement is then unknown.
func (t *Txn) executeStatements(ctx context.Context) error {
	if err := t.exchangeWithParticipants(ctx); err != nil {
		return t.abort(err)
	}
	return nil
}

// failCall ends the transaction because a call failed before it sent anything, and
// returns err. The outcome of a detached transaction is left to its home partition.
func (t *Txn) failCall(err error) error {
	if t.isDetached() {
		return err
	}
	return t.abort(err)
}

// Rollback ends the transaction without effects. It does not block, and does
// nothing if the transaction has already ended. The Client repeats the release of
// the locks in the background, until it is acknowledged or the Client is closed.
func (t *Txn) Rollback() {
	if t.err == nil {
		_ = t.abort(errEnded) // abort returns its argument.
	}
}

// getRowSize bounds the encoded size of a mutation, condition or read. It is 0
// for an absent one.
func getRowSize(key, value []byte) int {
	const overheadBytes = 40
	if len(key) == 0 {
		return 0
	}
	return overheadBytes + len(key) + len(value)
}
