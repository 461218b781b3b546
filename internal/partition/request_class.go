package partition

import (
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// isBulkCommand reports whether applying command counts against the share of bulk work.
func isBulkCommand(command *logpb.Command) bool {
	switch command.GetBody().(type) {
	case *logpb.Command_Commit, *logpb.Command_Prepare, *logpb.Command_Finish, nil:
		return false
	}
	return true
}

// classifyPeerMessage returns the scheduling class of a peer's message.
func classifyPeerMessage(message *peerpb.PeerMessage) eventloop.Class {
	if message.GetSnapshotPull() != nil || message.GetSnapshotChunk() != nil {
		return eventloop.ClassBulk
	}
	return eventloop.ClassUrgent
}
