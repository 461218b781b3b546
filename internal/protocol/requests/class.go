package requests

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
)

func classifyAsUrgent(*api.Request) eventloop.Class  { return eventloop.ClassUrgent }
func classifyAsStarted(*api.Request) eventloop.Class { return eventloop.ClassStarted }
func classifyAsBulk(*api.Request) eventloop.Class    { return eventloop.ClassBulk }

// classifyBySize is for a request that begins new work.
func classifyBySize(request *api.Request) eventloop.Class {
	if isLarge(request) {
		return eventloop.ClassBulk
	}
	return eventloop.ClassNew
}

// classifyByPriority is classifyBySize for a request that may be batch work.
func classifyByPriority(request *api.Request) eventloop.Class {
	if request.IsBatch {
		return eventloop.ClassBulk
	}
	return classifyBySize(request)
}

func classifyStatement(request *api.Request) eventloop.Class {
	if isStarted(request.GetStatement().GetHeader()) && !request.IsBatch && !isLarge(request) {
		return eventloop.ClassStarted
	}
	return classifyFirstRequest(request)
}

// classifyFirstRequest is classifyByPriority for a request that may start a transaction.
func classifyFirstRequest(request *api.Request) eventloop.Class {
	class := classifyByPriority(request)
	if class == eventloop.ClassNew && request.IsSingle {
		return eventloop.ClassSingle
	}
	return class
}

func classifyCommit(request *api.Request) eventloop.Class {
	if isStarted(request.GetCommit().GetHeader()) {
		return eventloop.ClassStarted
	}
	return classifyFirstRequest(request)
}

// classifyStatus treats a query that forces the outcome as bulk work. For an unknown transaction it
// logs an abort record, and a client can invent any number of them. Any other query is a read, and
// may be part of a gateway's commit.
func classifyStatus(request *api.Request) eventloop.Class {
	if request.GetStatus().GetSettle() {
		return eventloop.ClassBulk
	}
	return classifyByPriority(request)
}

// isStarted reports whether the transaction of header may hold locks on some partition.
func isStarted(header *api.TransactionHeader) bool {
	return header.GetEpoch() != 0 || header.GetStarted()
}

func isLarge(request *api.Request) bool { return request.SizeVT() >= api.LargeMessageBytes }
