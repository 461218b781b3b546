package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

func TestMissingRecordIsLostOrExpiredByItsStartTime(t *testing.T) {
	replica := servicetest.NewReplica(t)
	replica.Partition.State.LostBefore, replica.Partition.State.ExpiryTimestamp = 10, 20
	view := NewView(replica.NewLeadership())
	require.True(t, view.GetRecordedOutcome(api.NewTransactionID(9, 1, 1)).IsLost())
	expired := view.GetRecordedOutcome(api.NewTransactionID(10, 1, 1))
	require.Equal(t, api.TransactionState_TRANSACTION_STATE_EXPIRED, expired.State)
	require.False(t, expired.IsLost())
	require.Nil(t, view.GetRecordedOutcome(api.NewTransactionID(20, 1, 1)))
}

func TestOnlyClusterTagExcludesForeignRecord(t *testing.T) {
	const ownTag, otherTag = api.TransactionTag(1), api.TransactionTag(2)
	replica := servicetest.NewReplica(t)
	replica.Environment.ClusterTag = ownTag
	view := NewView(replica.NewLeadership())
	ownID, otherID := ownTag.Mark(api.NewTransactionID(1, 1, 1)), otherTag.Mark(api.NewTransactionID(1, 1, 1))
	require.False(t, view.MayLackForeignRecord(&api.Status{TransactionId: ownID[:]}))
	require.True(t, view.MayLackForeignRecord(&api.Status{TransactionId: otherID[:]}))
}
