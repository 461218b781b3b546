// Package client is the Go client of HandoffDB, a partitioned, replicated
// key-value store with serializable transactions.
//
// Create one Client per process with Connect, and run transactions with
// Client.Run. The client follows leader switches, failovers and splits by itself.
//
// A transaction that returns nil or ErrCommitted has committed. One that returns an
// *OutcomeUnknownError may have committed, and Client.GetStatus tells. After any
// other error it has no effects.
//
// A Client and a Snapshot are safe for concurrent use. A Txn is not.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/router"
	"github.com/handoffdb/handoffdb/internal/txnclient"
	"github.com/handoffdb/handoffdb/internal/txnclient/congestion"
)

// DefaultTransactionTimeout applies if Config.TransactionTimeout is 0.
const DefaultTransactionTimeout = 5 * time.Minute

// Config describes how to reach a cluster.
type Config struct {
	// Endpoints holds the HOST:PORT of some nodes. The others are discovered.
	Endpoints []string
	// ClusterIdentity, as printed by "cluster init" and "node list", makes the client refuse
	// the nodes of any other cluster. By default it keeps to the cluster at Endpoints, and
	// Connect fails if they disagree.
	ClusterIdentity api.ClusterIdentity
	// TLS enables TLS, and holds the client's certificate.
	TLS *tls.Config
	// DisableRebuild makes a failover abort open transactions. By default the client
	// repeats their statements on the new leader, and aborts only if a result differs,
	// the transaction is large, or one call meets nine failovers of a partition in a row.
	DisableRebuild bool
	// TransactionTimeout bounds the lifetime of each transaction and snapshot, and
	// is at most 24 hours.
	TransactionTimeout time.Duration
	// RenewSnapshots renews each snapshot, including that of a scan, in the background until
	// it is closed. Its timeout then only bounds how long it outlives the Client.
	RenewSnapshots bool
}

// Client is a connection to a cluster.
type Client struct {
	config        Config
	platform      platform.Platform
	router        *router.Router
	counters      counters
	order         commitOrder
	commitLatency commitLatency

	// cluster serves the background tasks, which stopBackground ends.
	cluster            txnclient.Cluster
	stopBackground     context.CancelFunc
	session            *txnclient.Session
	window             *congestion.Window
	releaser, unpinner *txnclient.Releaser

	unanswered txnclient.UnansweredStatements
}

// Connect contacts the cluster. It fails once every endpoint has failed, or when
// ctx ends. ctx does not bound the lifetime of the Client.
func Connect(ctx context.Context, config Config) (*Client, error) {
	if config.TransactionTimeout == 0 {
		config.TransactionTimeout = DefaultTransactionTimeout
	}
	if err := validateTimeout(config.TransactionTimeout); err != nil {
		return nil, err
	}
	routes, err := router.Connect(ctx, config.Endpoints, config.TLS, config.ClusterIdentity)
	if err != nil {
		return nil, err
	}
	c := &Client{config: config, platform: platform.FromContext(ctx), router: routes}
	c.counters.aborts = map[string]uint64{}
	c.cluster = txnclient.Cluster{Platform: c.platform, Router: routes}
	c.cluster.Background, c.stopBackground = context.WithCancel(context.Background())
	c.session, c.releaser, c.unpinner = txnclient.NewSession(c.cluster), txnclient.NewReleaser(c.cluster), txnclient.NewReleaser(c.cluster)
	c.window = congestion.NewWindow(c.cluster.Background, c.platform, routes)
	return c, nil
}

// GetClusterIdentity returns the identity of the cluster. It is empty if the cluster had
// format version 1 when the client last connected to a node.
func (c *Client) GetClusterIdentity() api.ClusterIdentity { return c.router.GetClusterIdentity() }

// Preload connects to every node and fetches the leader of every partition, which
// spares the first transactions a dial and a redirect. It is optional, and suits a
// long-running process. If it fails because a node is down, the Client remains
// usable and keeps what the other nodes reported.
func (c *Client) Preload(ctx context.Context) error { return c.router.Preload(ctx) }

func validateTimeout(timeout time.Duration) error {
	if timeout <= 0 || timeout > api.MaxTimeout {
		return newInvalidError("timeout is %v, expected a positive duration of at most %v", timeout, api.MaxTimeout)
	}
	return nil
}

// Close transmits buffered requests and closes the connections. Calls in progress
// fail with ErrClosed, which for a commit may be the cause of an *OutcomeUnknownError.
// Transactions that are still open block others for up to 2 seconds, or until their
// timeout if they use WithoutIdleExpiry. Close first waits up to a second for the
// acknowledgement of recent rollbacks and closed snapshots.
func (c *Client) Close() error {
	deadline := c.platform.GetMonotonicTime() + txnclient.ReleaseTimeout
	c.releaser.FlushReleases(deadline)
	c.unpinner.FlushReleases(deadline)
	c.router.Close()
	c.stopBackground()
	return nil
}

// Run calls body in a transaction, and commits it if body returns nil. Otherwise
// it rolls back and returns body's error. body may itself call Commit, to pass
// operations.
//
// If the transaction aborts retryably, Run calls body again, until ctx ends. body
// must therefore have no other side effects. A rerun keeps the age of the first
// attempt, so it eventually wins every lock conflict. Run never reruns a
// transaction that may have committed.
//
// In an overload each attempt first waits for a permit, and Run returns an *OverloadedError
// if it gets none. After a node's refusal or ErrNoCapacity, Run tries again at growing
// intervals for 10 seconds. It returns ErrDiskFull at once.
//
// After a *BusyKeyError, Run waits without locks until the key's leader expects room for
// it. If that is after the deadline of ctx, or in over 5 minutes without one, Run returns
// the error at once.
func (c *Client) Run(ctx context.Context, body func(*Txn) error, options ...TxnOption) error {
	txn := c.Begin(options...)
	runTimeout := c.measureTimeout(ctx)
	txn.callerTimeout, txn.rerunState = runTimeout, c.newRerunState(ctx, nil)
	var refusals refusalBackoff
	clockOffset, startTime := c.router.GetClockOffset(), txn.beginTime
	for attemptCount := 1; ; attemptCount++ {
		err := txn.runAttempt(ctx, body)
		if err == nil {
			return nil
		}
		if !IsRetryable(txn.err) || errors.Is(txn.err, ErrDiskFull) || isQueueRefusal(txn.err) {
			return err
		}
		if late, isLate := errors.AsType[*lateCommitError](txn.err); isLate && c.platform.GetMonotonicTime()+late.margin > txn.rerunDeadline {
			return err
		}
		delay := c.router.GetBackoff(attemptCount)
		if busy, isBusy := errors.AsType[*BusyKeyError](txn.err); isBusy {
			if delay = busy.RetryAfter; !txn.canRerun(busy, c.platform.GetMonotonicTime()) {
				return err
			}
		}
		refusalDelay, canRetry := refusals.getDelay(txn.err, c.platform.GetMonotonicTime())
		if !canRetry {
			return txn.err
		}
		if refusalDelay > 0 {
			delay = txn.avoidLateRerun(ctx, max(delay, c.router.AddJitter(refusalDelay)))
		}
		txn.waitForCutLink(ctx)
		if err = c.router.Sleep(ctx, delay); err != nil {
			if errors.Is(txn.err, err) {
				return txn.err
			}
			return fmt.Errorf("%w after %d attempts: %w", err, attemptCount, txn.err)
		}
		previous := txn
		txn = c.Begin(options...)
		if offset := c.router.GetClockOffset(); offset != clockOffset {
			// The age of the earlier attempts is from a wrong clock.
			clockOffset, previous.priority = offset, txn.priority-int64(c.platform.GetMonotonicTime()-startTime)
		}
		txn.priority, txn.callerTimeout, txn.rerunState = previous.priority, runTimeout, c.newRerunState(ctx, previous.err)
	}
}

func (t *Txn) runAttempt(ctx context.Context, body func(*Txn) error) error {
	defer t.Rollback()
	err := body(t)
	if _, isUnknown := errors.AsType[*OutcomeUnknownError](t.err); isUnknown && !errors.Is(err, t.err) {
		return errors.Join(t.err, err)
	}
	if err != nil || t.isCommitted {
		return err
	}
	return t.Commit(ctx)
}

// Apply commits operations atomically, in one round trip. It retries like Run.
func (c *Client) Apply(ctx context.Context, operations ...Operation) error {
	return c.Run(ctx, func(txn *Txn) error { return txn.Apply(ctx, operations...) })
}

// ApplyWithTimestamp is Apply, and also returns what Txn.GetCommitTimestamp does.
func (c *Client) ApplyWithTimestamp(ctx context.Context, operations ...Operation) (timestamp int64, err error) {
	err = c.Run(ctx, func(txn *Txn) error {
		err := txn.Commit(ctx, operations...)
		timestamp = txn.GetCommitTimestamp()
		return err
	})
	return timestamp, err
}

// Put sets key to value in a transaction of its own.
func (c *Client) Put(ctx context.Context, key, value []byte) error {
	return c.Apply(ctx, Put(key, value))
}

// Delete removes key, if it exists, in a transaction of its own.
func (c *Client) Delete(ctx context.Context, key []byte) error {
	return c.Apply(ctx, Delete(key))
}
