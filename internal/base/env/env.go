// Package env declares everything that a node's state machines need from the
// outside: clocks, randomness, scheduling, network and disk. The server and the
// simulator each implement it. All methods are safe for concurrent use.
package env

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Runtime provides scheduling, time and randomness.
type Runtime interface {
	// NewLoop returns a loop. Its first turn runs after node.New has returned.
	NewLoop() *eventloop.Loop
	// Go runs job, which may block on the disk, outside the loops.
	Go(job func())
	// GetWallTime returns Unix nanoseconds. It may jump in either direction.
	GetWallTime() int64
	// GetRandom returns a uniformly distributed number.
	GetRandom() uint64
	// GetDiskState reports how low the free space is. It is cheap.
	GetDiskState() api.DiskState
	// GetFreeDiskBytes returns the free space behind a state that is not normal. It is cheap.
	GetFreeDiskBytes() uint64
	// GetCPUUsage returns the zero value if the operating system keeps no such account.
	GetCPUUsage() CPUUsage
}

// Sender is the sending half of a connection. Neither method blocks; a sender
// whose buffer is full or whose connection is down drops the message.
type Sender interface {
	// Send encodes message into the buffer. It does not retain message.
	Send(message proto.Message)
	// Flush starts to transmit the buffer.
	Flush()
}

// Class selects one of the independent connections to a peer.
type Class int

const (
	// ClassControl carries pings, which must not queue behind data.
	ClassControl Class = iota
	// ClassData carries Raft messages and calls between partitions.
	ClassData
	// ClassBulk carries snapshots.
	ClassBulk
	// ClassCount is the number of classes.
	ClassCount
)

// Network reaches other nodes. Messages of one class to one peer usually arrive
// in order, but may be lost, duplicated or reordered. Once a node has received
// a message from a peer's new process, it receives none from the previous one.
type Network interface {
	// SetAddress records or changes the address of a peer.
	SetAddress(nodeID uint64, address string)
	// GetSender returns the sender of *peerpb.PeerMessage to another node. It
	// returns the same comparable value for the same arguments.
	GetSender(nodeID uint64, class Class) Sender
	// GetRoundTrip returns the duration of the last handshake with a peer, which is
	// at least one round trip, or 0 if there was none.
	GetRoundTrip(nodeID uint64) time.Duration
}

// Handler receives a node's input. Its methods do not block.
type Handler interface {
	// HandleRequest takes ownership of request, and later sends at most one
	// *api.Response to client, which must be comparable.
	HandleRequest(request *api.Request, client Sender)
	// HandlePeerMessage takes ownership of message.
	HandlePeerMessage(fromNodeID uint64, message *peerpb.PeerMessage)
	// HandlePeerDisconnect reports that the peer closed or refused a control
	// connection, as it does when its process ends.
	HandlePeerDisconnect(nodeID uint64)
}

// Log is the node's write-ahead log, a sequence of opaque records. A failed
// write or sync ends the process.
type Log interface {
	// Replay visits the stored records in order. It is called once, before
	// Append. The visitor must not retain record.
	Replay(visit func(record []byte) error) error
	// GetReplayPosition returns the position at which Replay starts.
	GetReplayPosition() uint64
	// Append copies record to the log without blocking, and calls done, on any
	// goroutine, once it and all earlier records are durable. Calls of done are
	// made in order.
	Append(record []byte, done func())
	// GetPosition returns a position at or before every future record.
	// Positions increase by about the number of bytes appended.
	GetPosition() uint64
	// Truncate allows the log to drop a prefix of the records before position.
	// It may block on the disk.
	Truncate(position uint64)
}

// Files is the disk space of the retained log: immutable files, named by number.
// All methods but GetBudget may block on the disk.
type Files interface {
	// ListFiles returns the files in ID order. It is called once, before WriteFile.
	ListFiles() ([]FileInfo, error)
	// WriteFile creates a file, atomically and durably.
	WriteFile(id uint64, data []byte) error
	ReadFile(id uint64, offset, byteCount int64) ([]byte, error)
	// RemoveFile deletes a file, which may reappear after a crash.
	RemoveFile(id uint64) error
	// GetBudget returns how large the files may be in total, if they now have usedBytes.
	// It shrinks as the disk fills.
	GetBudget(usedBytes int64) int64
}

// FileInfo describes one of Files.
type FileInfo struct {
	ID        uint64
	ByteCount int64
}
