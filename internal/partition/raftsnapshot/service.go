package raftsnapshot

import (
	"log/slog"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/util/jobqueue"
)

const (
	// maxWindowChunkCount bounds the chunks that each side holds for one transfer.
	maxWindowChunkCount = 8
	// maxReadCount and maxWriteCount bound the chunks that are read, and staged,
	// at once for one loop. Staging costs more CPU, and waits for syncs.
	maxReadCount  = 1
	maxWriteCount = 2
	// offerTimeout is how long an offer waits for its first pull. transferTimeout is how long
	// a sender waits for the next pull or notice, and a complete snapshot for a leader.
	offerTimeout    = 500 * time.Millisecond
	transferTimeout = 5 * time.Second
	// pullRetryDelay is how long a pull waits for its chunk before each probe.
	pullRetryDelay = 300 * time.Millisecond
	// noticeTimeout is how long a notice shows that its sender is receiving a snapshot.
	// It covers the loss of several, which are sent with each Receiver.Tick.
	noticeTimeout = 500 * time.Millisecond
)

// Config describes the loop and the node around a Service.
type Config struct {
	NodeID  uint64
	Loop    *eventloop.Loop
	Runtime env.Runtime
	Engine  engine.Engine
	Metrics *metrics.Counters
	Logger  *slog.Logger
	Slots   *Slots
	// ChunkBytes is the approximate size of a chunk.
	ChunkBytes int
	// Send does not retain message.
	Send func(nodeID uint64, class env.Class, message *peerpb.PeerMessage)
}

// Service is what the senders and receivers of one loop share.
type Service struct {
	config Config
	// reads and writes are separate, since each may wait for the disk.
	reads, writes      *jobqueue.Queue
	backoffs           backoffTable
	timeoutsByNodeID   map[uint64]*chunkTimeout
	acceptedOfferCount uint64
}

// NewService returns the service of config.Loop. Its work on the loop is of eventloop.ClassBulk.
func NewService(config Config) *Service {
	postBulk := func(callback func()) { config.Loop.Schedule(eventloop.ClassBulk, callback) }
	return &Service{
		config: config, backoffs: backoffTable{}, timeoutsByNodeID: make(map[uint64]*chunkTimeout),
		reads: jobqueue.New(config.Runtime.Go, postBulk, maxReadCount), writes: jobqueue.New(config.Runtime.Go, postBulk, maxWriteCount),
	}
}

func (s *Service) getTime() time.Duration { return s.config.Loop.Now() }

func (s *Service) getChunkTimeout(senderID uint64) *chunkTimeout {
	if s.timeoutsByNodeID[senderID] == nil {
		s.timeoutsByNodeID[senderID] = &chunkTimeout{minChunkTimeout}
	}
	return s.timeoutsByNodeID[senderID]
}
