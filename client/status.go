package client

import (
	"context"
	"errors"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

// TransactionID identifies one attempt of a transaction. Its String method
// returns 48 hexadecimal digits.
type TransactionID = api.TransactionID

// ParseTransactionID is the inverse of TransactionID.String.
func ParseTransactionID(text string) (TransactionID, error) {
	id, err := api.ParseTransactionID(text)
	return id, convertValidationError(err)
}

// Status is the state of a transaction.
type Status string

const (
	// StatusCommitted is final.
	StatusCommitted Status = "committed"
	// StatusAborted is final. The transaction has no effects.
	StatusAborted Status = "aborted"
	// StatusExpired means that the transaction is older than the cluster's
	// retention, which is 24 hours by default, may belong to the cluster from whose
	// backup this one was restored, or may have had its record on lost disks. It may
	// have committed.
	StatusExpired Status = "expired"
	// StatusUndecided means that the home partition has no record of a commit.
	StatusUndecided Status = "undecided"
	// StatusPrepared means that a commit on several partitions is in progress.
	StatusPrepared Status = "prepared"
)

var statusByState = map[api.TransactionState]Status{
	api.TransactionState_TRANSACTION_STATE_COMMITTED: StatusCommitted,
	api.TransactionState_TRANSACTION_STATE_ABORTED:   StatusAborted,
	api.TransactionState_TRANSACTION_STATE_EXPIRED:   StatusExpired,
	api.TransactionState_TRANSACTION_STATE_UNDECIDED: StatusUndecided,
	api.TransactionState_TRANSACTION_STATE_PREPARED:  StatusPrepared,
}

// GetStatus returns StatusCommitted, StatusAborted or StatusExpired. It aborts a
// transaction that is still undecided, so a delayed commit cannot contradict it.
func (c *Client) GetStatus(ctx context.Context, id TransactionID) (Status, error) {
	status, _, err := c.GetStatusWithTimestamp(ctx, id)
	return status, err
}

// GetStatusWithTimestamp is GetStatus. With StatusCommitted, it also returns what Txn.GetCommitTimestamp does.
func (c *Client) GetStatusWithTimestamp(ctx context.Context, id TransactionID) (status Status, timestamp int64, err error) {
	return c.queryStatus(ctx, id, true)
}

// Inspect is like GetStatus, but leaves the transaction alone. It may also return
// StatusUndecided or StatusPrepared. A transaction that it reports as StatusExpired
// may still commit, until GetStatus has reported that too.
func (c *Client) Inspect(ctx context.Context, id TransactionID) (Status, error) {
	status, _, err := c.InspectWithTimestamp(ctx, id)
	return status, err
}

// InspectWithTimestamp is Inspect, with the timestamp of GetStatusWithTimestamp.
func (c *Client) InspectWithTimestamp(ctx context.Context, id TransactionID) (status Status, timestamp int64, err error) {
	return c.queryStatus(ctx, id, false)
}

func (c *Client) queryStatus(ctx context.Context, id TransactionID, settle bool) (status Status, timestamp int64, err error) {
	if id.HomePartitionID() == 0 {
		return "", 0, newInvalidError("transaction ID %s names no home partition", id)
	}
	outcome, err := c.queryOutcome(ctx, id, settle, api.Permit_PERMIT_UNSPECIFIED, 0)
	if errors.Is(err, router.ErrAbsentPartition) && c.mayHaveHadHome(ctx, id) {
		return StatusExpired, 0, nil
	} else if err != nil {
		return "", 0, err
	}
	if outcome.MayLackRecord {
		return StatusExpired, 0, nil
	}
	if outcome.IsCommitted() {
		timestamp = outcome.Timestamp
	}
	return statusByState[outcome.State], timestamp, nil
}

// mayHaveHadHome reports whether the absent home of id may have existed in another cluster,
// or in this one before an accepted loss.
func (c *Client) mayHaveHadHome(ctx context.Context, id TransactionID) bool {
	tag := c.getTransactionTag()
	return tag != 0 && !tag.Matches(id) || c.router.FindResumedPartition(ctx)
}

func (c *Client) getTransactionTag() api.TransactionTag {
	return api.NewTransactionTag(c.router.GetClusterIdentity())
}

// queryOutcome sends Status to the transaction's home partition. deadline is a
// monotonic time, or 0 for none. With PERMIT_EXEMPT, it bypasses the node's queue of status queries.
func (c *Client) queryOutcome(ctx context.Context, id TransactionID, settle bool, permit api.Permit, deadline time.Duration) (*api.Outcome, error) {
	return c.sendStatusQuery(ctx, &api.Status{TransactionId: id[:], Settle: settle}, permit, deadline)
}

func (c *Client) sendStatusQuery(ctx context.Context, query *api.Status, permit api.Permit, deadline time.Duration) (*api.Outcome, error) {
	response, err := c.router.CallUnlessAbsent(ctx, &api.Request{
		PartitionId: TransactionID(query.TransactionId).HomePartitionID(),
		Permit:      permit,
		Body:        &api.Request_Status{Status: query},
	}, deadline)
	if err != nil {
		return nil, convertResponseError(err)
	}
	if response.Outcome == nil {
		return nil, errMalformedResponse
	}
	if response.Outcome.IsCommitted() {
		c.order.recordCommit(response.Outcome.Timestamp)
	}
	return response.Outcome, nil
}
