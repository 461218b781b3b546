package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// A feed that passed the discarded credit would complete the history of a partition that has delivered the debit.
func TestFeedEndsBelowPreparedTransactionThatLossDiscards(t *testing.T) {
	for expected, outcome := range map[api.ChangePageStatus]*api.Outcome{
		api.ChangePageStatus_CHANGE_PAGE_STATUS_RECOVERED: api.NewLostOutcome(nil),
		api.ChangePageStatus_CHANGE_PAGE_STATUS_RESOLVED:  api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED),
	} {
		source, _, p := newTestPartition(1 << 20)
		catalog := &api.FeedCatalog{Version: 1, Feeds: []*api.Feed{{Id: 7}}}
		applyCommand(p, &logpb.Command{Body: &logpb.Command_SyncFeeds{SyncFeeds: &api.SyncFeeds{Catalog: catalog, MinClock: 10}}})
		id := api.NewTransactionID(1, 1, 2)
		credit := &logpb.TransactionRecord{Id: id[:], Timestamp: 20, Participants: []uint64{1, 2}, Writes: []*api.Mutation{{Key: []byte("zoe"), Value: []byte("1")}}}
		timestamp := applyCommand(p, &logpb.Command{Body: &logpb.Command_Prepare{Prepare: credit}}).Timestamp
		applyCommand(p, &logpb.Command{Body: &logpb.Command_Finish{Finish: &api.Finish{TransactionId: id[:], Outcome: outcome}}})
		applyCommand(p, &logpb.Command{Body: &logpb.Command_AdvanceClock{AdvanceClock: 30}})

		query := &api.ChangeQuery{Position: changes.NewPositionAfter(timestamp - 1).Encode(), MaxBytes: 1 << 10}
		require.Equal(t, expected, p.Changes.OpenRead(7, query, p.GetResolvedTimestamp(), nil).ReadPage(source).Status, "after the outcome %v", outcome)
	}
}
