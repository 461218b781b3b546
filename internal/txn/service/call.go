package service

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// Call is a client's request that awaits its response.
type Call interface {
	GetRequest() *api.Request
	// GetArrivalTime returns when the request reached the node, on the clock of the loop.
	GetArrivalTime() time.Duration
	// GetClient describes the sender for an operator, or returns "".
	GetClient() string
	// IsFromClient is false for the request of another partition, and for a one-way request that a node has forwarded.
	IsFromClient() bool
	// GetConnection identifies the connection of the client, and is nil for a partition's call.
	GetConnection() env.Sender
	// Respond sends response, or nothing if it is nil. Later calls are ignored.
	Respond(response *api.Response)
	// ReserveResult reports whether the client has room for a result of byteCount bytes,
	// until Respond. If not, it calls retry in a later callback, once it has.
	ReserveResult(byteCount int, retry func()) (isGranted bool)
	// WaitForResultMemory calls read, now or in a later callback, once the client has room
	// for a result of byteCount bytes. A ReserveResult within read is granted.
	WaitForResultMemory(byteCount int, read func())
}

// ReserveResult reports whether result may be kept and sent to the client of call. If not,
// the caller discards it, and retry reads it again once the client has taken earlier ones.
// After true, the caller responds without waiting for a lock or a quorum.
//
// retry is a method expression of receiver, so that a small result allocates no closure.
func ReserveResult[T any](leader *Leadership, call Call, result *api.ReadResult, receiver T, retry func(T, Call)) bool {
	return !IsLargeResult(result) || call.ReserveResult(result.SizeVT(), leader.SkipIfFrozen(func() { retry(receiver, call) }))
}

// RepeatSnapshotRead runs in the retry of ReserveResult, and reads the cached rows again on the loop, so that no
// shared memory waits behind other reads. If that takes over two steps, it returns nil and keeps the
// grant of reservedBytes, and the caller reads in the background.
func RepeatSnapshotRead(call Call, reservedBytes int, rows *storage.Rows, timestamp int64, stepBytes int) *api.ReadResult {
	result := rows.ReadWithinLimit(storage.View{Timestamp: timestamp}, call.GetRequest().GetRead(), stepBytes, 2*stepBytes)
	if result == nil {
		call.ReserveResult(reservedBytes, nil)
	}
	return result
}

// IsLargeResult reports whether result counts against the memory of its client.
func IsLargeResult(result *api.ReadResult) bool { return result.SizeVT() >= api.LargeMessageBytes }

// GetHeader returns the header of a statement or commit, or nil.
func GetHeader(request *api.Request) *api.TransactionHeader {
	if statement := request.GetStatement(); statement != nil {
		return statement.Header
	}
	return request.GetCommit().GetHeader()
}
