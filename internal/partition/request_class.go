package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// classifyRequest returns the scheduling class of a client's request. Requests of different
// classes overtake each other, as they do when a client reconnects.
func classifyRequest(request *api.Request) eventloop.Class {
	switch body := request.Body.(type) {
	case *api.Request_Commit:
		if isStarted(body.Commit.GetHeader()) {
			return eventloop.ClassStarted
		}
	case *api.Request_Statement:
		if isStarted(body.Statement.GetHeader()) && !isBulkRequest(request) {
			return eventloop.ClassStarted
		}
	case *api.Request_KeepAlive:
		return eventloop.ClassStarted
	case *api.Request_Read, *api.Request_Pin, *api.Request_Unpin:
		// An Unpin must not overtake its Pin.
	case *api.Request_Status:
		// A settling query for an unknown transaction logs a refusal, and a client can invent
		// any number of them. Any other query is a read, and may be part of a gateway's commit.
		if body.Status.GetSettle() {
			return eventloop.ClassBulk
		}
	case *api.Request_ListTransactions, *api.Request_Restore, *api.Request_ResolveAbsent:
		return eventloop.ClassBulk
	default:
		return eventloop.ClassUrgent
	}
	if isBulkRequest(request) {
		return eventloop.ClassBulk
	}
	return eventloop.ClassNew
}

// isStarted reports whether the transaction of header may hold locks on some partition.
func isStarted(header *api.TransactionHeader) bool {
	return header.GetEpoch() != 0 || header.GetStarted()
}

func isBulkRequest(request *api.Request) bool { return request.SizeVT() >= api.LargeMessageBytes }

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
