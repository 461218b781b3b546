package partition

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/txn"
)

// Settings are the tunable parameters of a node's replicas. Limits that are
// stated per node are divided among its event loops.
type Settings struct {
	txn.Settings

	// DrainWindow is how long a planned switch lets recently started transactions
	// finish before it hands them off. New transactions wait meanwhile, so the
	// window adds to the pause.
	DrainWindow time.Duration
	// DisableHandoff makes a planned switch drop open transactions. It saves the
	// handoff's bytes but aborts those transactions, and exists to measure that
	// alternative; see journal/handoff.md.
	DisableHandoff bool
	// DisableRelief keeps the leaders of a failover on a saturated loop. It is set if the operator has
	// turned balancing off; see journal/second-crash.md.
	DisableRelief bool
	// DeadTimeout is how long a voter is unhealthy before it becomes a learner.
	DeadTimeout time.Duration

	// BusyProposalCount is the number of unapplied proposals on one loop from which
	// its leaders batch them. A lower one adds latency at moderate load and saves no
	// CPU; see journal/cpu.md.
	BusyProposalCount int
	// MinPermitCount is the window of an idle loop, from which it grows. On one core it
	// is about 10 ms of payments; see journal/admission.md.
	MinPermitCount int
	// WriteBufferBytes is how much applied state one loop buffers for the engine.
	WriteBufferBytes int
	// ReplicaLogBytes and NodeLogBytes bound the applied entries kept in memory
	// for lagging replicas. Older ones move to the disk.
	ReplicaLogBytes, NodeLogBytes int
	// RetainedLogBytes bounds those, also on a large disk, and with them the memory of
	// their index. All loops share it. A replica that lacks more needs a snapshot.
	RetainedLogBytes int64
	// PeerWindowBytes bounds the live entries in flight to one node, and separately those
	// of its catch-up; see journal/flow-control.md.
	PeerWindowBytes int
	// CheckpointBytes is how much is logged between truncations of the node's log.
	// It bounds the replay after a restart.
	CheckpointBytes uint64
}

// DefaultSettings returns the settings for production.
func DefaultSettings() Settings {
	return Settings{
		Settings: txn.Settings{
			SpillBytes: 256 << 10, EscalationBytes: 1 << 20, BulkBytes: 256 << 10, StepBytes: 4 << 20, CleanupCount: 1024,
			AbortFenceDelay: 10 * time.Second, FencedAbortCount: 256,
			BufferBytes: 4 << 30, Retention: 24 * time.Hour,
		},
		DrainWindow:       time.Millisecond,
		DeadTimeout:       5 * time.Second,
		BusyProposalCount: 8,
		MinPermitCount:    64,
		WriteBufferBytes:  256 << 10,
		ReplicaLogBytes:   16 << 20, NodeLogBytes: 32 << 20,
		RetainedLogBytes: 32 << 30,
		PeerWindowBytes:  8 << 20,
		CheckpointBytes:  128 << 20,
	}
}
