package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

// lockHolder is a Txn as a router.LockHolder.
type lockHolder Txn

// YieldLocks gives up the locks on other nodes, which the client's renewals would keep for the whole cut.
//
// A commit that was sent continues to wait for its outcome. Its reachable participants get an abort without a
// receipt, which decides nothing: a prepared one asks the others at once, and any other logs its refusal.
func (t *lockHolder) YieldLocks(nodeID uint64) (mustAbort bool) {
	if !t.expiresWhenIdle || t.hasYieldedCommit {
		return false
	}
	for _, p := range t.participants {
		switch {
		case !p.mayHaveContext || t.client.router.GetRoute(p.span.Id).LeaderId == nodeID:
		case !t.isCommitSent:
			return true
		case p.call.Request.GetCommit() != nil:
			t.hasYieldedCommit = true
			t.client.router.SendOneWay(p.span.Id, newFinishRequest(t.id, api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK)))
		}
	}
	return false
}

// explainYieldedCommit replaces the cause of an abort that YieldLocks, and not the caller, has asked for.
func (t *Txn) explainYieldedCommit(err error) error {
	if t.hasYieldedCommit && errors.Is(err, ErrRolledBack) {
		return &AbortedError{t.id, fmt.Errorf("%w: the leader of one of its partitions does not answer this client", ErrTimeout)}
	}
	return err
}

// waitForCutLink delays the rerun of a transaction that has yielded its locks, which would only take them again.
func (t *Txn) waitForCutLink(ctx context.Context) {
	if cut, isCutOff := errors.AsType[*router.CutOffError](t.err); isCutOff {
		_ = t.client.router.WaitUntilAvailable(ctx, cut.PartitionID, t.rerunDeadline) // Run notices the end of ctx.
	}
}
