package storage

import "github.com/handoffdb/handoffdb/internal/protocol/logpb"

// Clock is a partition's hybrid logical clock. It is part of the replicated state, so no
// change of leader can move it back.
type Clock struct {
	state    *logpb.PartitionState
	prepared *PreparedSet
}

// AdvanceClock returns the value of a partition's clock after it has applied command. A commit
// or prepare gets that value as its timestamp, which orders it after everything applied before,
// including the reads of snapshots, whatever the wall clock of the leader that proposed it.
// A leader predicts the clock after its own proposals with this function too.
func AdvanceClock(clock int64, command *logpb.Command) int64 {
	switch body := command.GetBody().(type) {
	case *logpb.Command_Commit:
		return max(clock+1, body.Commit.Timestamp)
	case *logpb.Command_Prepare:
		return max(clock+1, body.Prepare.Timestamp)
	case *logpb.Command_RestoreRows:
		return max(clock+1, body.RestoreRows.Timestamp)
	case *logpb.Command_Finish:
		if body.Finish.Outcome.IsCommitted() {
			return max(clock, body.Finish.Outcome.Timestamp)
		}
	case *logpb.Command_Cut:
		return max(clock, body.Cut.Timestamp)
	case *logpb.Command_SyncFeeds:
		return max(clock, body.SyncFeeds.MinClock)
	case *logpb.Command_FeedCheckpoint:
		return max(clock, body.FeedCheckpoint.MinClock)
	case *logpb.Command_AdvanceClock:
		return max(clock, body.AdvanceClock)
	}
	return clock
}

// assignTimestamp stores the clock in record, whose command has just advanced it.
func (c *Clock) assignTimestamp(record *logpb.TransactionRecord) int64 {
	record.Timestamp = c.state.Clock
	return record.Timestamp
}

// GetClosedTimestamp returns the timestamp at and below which no further
// transaction can commit. It never decreases.
func (c *Clock) GetClosedTimestamp() int64 {
	if first := c.prepared.order.Front(); first != nil {
		return first.Value.(*Prepared).Record.Timestamp - 1
	}
	return c.state.Clock
}
