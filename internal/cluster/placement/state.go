// Package placement decides where replicas and leaders live, and carries that out.
//
// Plan is a pure function from a State to a bounded list of actions. RunController
// is the loop around it: an ordinary administrative client that observes the
// cluster, plans and acts. It keeps nothing durable, and every action is checked by
// the partition that executes it, so a second or a restarted controller is harmless.
// All blocking goes through the platform of the context.
package placement

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// Settings are the tunable parameters of the controller.
type Settings struct {
	// Interval is the least time between two rounds.
	Interval time.Duration
	// ReplaceAfter is how long a node is unreachable before its replicas are rebuilt
	// elsewhere, or full or stalled before its lagging ones are. It should exceed a reboot.
	ReplaceAfter time.Duration
	// BalanceAfter is how long an imbalance persists before it is corrected.
	BalanceAfter time.Duration
	// TransferCooldown is how long balancing leaves a leader in place after a
	// transfer by request, the controller's own included.
	TransferCooldown time.Duration
	// SplitBytes is the size of rows above which a partition is split.
	SplitBytes uint64
	// MaxMovesPerNode bounds the replica moves that a node sends or receives at once.
	MaxMovesPerNode int
}

// DefaultSettings returns the settings for production.
func DefaultSettings() Settings {
	return Settings{
		Interval: time.Second, ReplaceAfter: 5 * time.Minute, BalanceAfter: time.Minute,
		TransferCooldown: 10 * time.Minute, SplitBytes: 1 << 30, MaxMovesPerNode: 4,
	}
}

// State is one observation of the cluster.
type State struct {
	// Nodes holds all members that ever were, and Partitions those with a leader,
	// both in ID order.
	Nodes      []Node
	Partitions []Partition
	// IsComplete is set if Partitions holds every partition.
	IsComplete bool
	// FormatVersion is the committed active version.
	FormatVersion uint32
	// Policy is the newest that is committed or that a node knows, or nil.
	Policy *api.ClusterPolicy
	// CanSplitForLoad is set while the budget of such splits has room for one.
	CanSplitForLoad bool
}

// findPartition returns nil if the partition has no leader.
func (s *State) findPartition(id uint64) *Partition {
	if index, found := slices.BinarySearchFunc(s.Partitions, id, func(p Partition, id uint64) int { return cmp.Compare(p.Id, id) }); found {
		return &s.Partitions[index]
	}
	return nil
}

// isQuiet reports whether all members are up and no change is in progress.
func (s *State) isQuiet() bool {
	return s.IsComplete && !slices.ContainsFunc(s.Nodes, func(n Node) bool { return !n.isRemoved() && (!n.IsLive || !n.isActive()) }) &&
		!slices.ContainsFunc(s.Partitions, func(p Partition) bool { return p.Leaving != 0 || !p.hasCaughtUp() })
}

// Node is a member.
type Node struct {
	ID    uint64
	Zone  string
	State api.MemberState
	// IsLive is set if the node answered, and IsDead once it has not for ReplaceAfter
	// outside an outage of its zone, or at once if IsDeclaredLost.
	IsLive, IsDead, IsDeclaredLost bool
	// Penalty is the fraction, from 0 to 1, by which a leader weighs more on this node,
	// because it has been more overloaded than the others.
	Penalty float64
	// The remaining fields are set only if IsLive.
	IsDraining bool
	// IsStalled includes a full disk. HasLastingStall is set once that has lasted for ReplaceAfter.
	IsStalled, HasLastingStall bool
	// IsDegraded excludes the node from receiving leaders, but not replicas.
	IsDegraded bool
	// IsSaturated is set if the node lacked free permits for much of the time since the previous observation.
	IsSaturated bool
	// UnreachableIDs are the peers that the node cannot reach.
	UnreachableIDs   []uint64
	MaxFormatVersion uint32
	FormatVersion    uint32
	// LacksPolicy is set if the node's policy is older than State.Policy.
	LacksPolicy bool
	// DiskBytes is the capacity of the node's volume, or 0 if that is unknown.
	DiskBytes uint64
	// Loops is empty for a build that does not sample its requests.
	Loops []Loop
	// HasStaleLoad is set while Loops may not show the result of an action with ShiftsLoad.
	HasStaleLoad bool
}

// Loop is the load of one of a node's event loops during the last seconds.
type Loop struct {
	// RequestRate counts the requests per second that its leaders execute.
	RequestRate float64
	// IsOverloaded is set once IsSaturated has been for minOverloadDuration.
	IsSaturated, IsOverloaded bool
}

func (n *Node) isActive() bool { return n.State == api.MemberState_MEMBER_STATE_ACTIVE }

func (n *Node) isRemoved() bool { return n.State == api.MemberState_MEMBER_STATE_REMOVED }

// isEligible reports whether the node may receive both replicas and leaders.
func (n *Node) isEligible() bool { return n.IsLive && n.isActive() && !n.IsDraining && !n.IsStalled }

// Partition is a partition as its leader reports it.
type Partition struct {
	*api.Descriptor
	LeaderID uint64
	// LaggingVoters have not caught up since their promotion.
	LaggingVoters []uint64
	// UnreachableIDs are the replicas that the leader cannot reach.
	UnreachableIDs []uint64
	// OverdueIDs are the replicas that have been catching up for ReplaceAfter.
	OverdueIDs []uint64
	// BlockedIDs are the replicas that have waited for ReplaceAfter for their node to apply a split, or to be reached by the leader.
	BlockedIDs []uint64
	// CommitRate is the smoothed number of commits and prepares per second.
	CommitRate float64
	RowBytes   uint64
	// IsPinned is set during TransferCooldown.
	IsPinned bool
	// RequestRate is the partition's part of Loop.RequestRate, or 0 if that part is small.
	RequestRate float64
	// LoadSplitKey divides those requests, unless it is empty.
	LoadSplitKey string
	// HasFailedSplit is set for a while after a split failed, and HasFailedLoadSplit for a shorter one.
	HasFailedSplit, HasFailedLoadSplit bool
}

func (p *Partition) hasCaughtUp() bool {
	return len(p.Learners) == 0 && len(p.LaggingVoters) == 0 && p.Resize == nil
}

func (p *Partition) isCatchingUp(nodeID uint64) bool {
	return !p.HasVoter(nodeID) || slices.Contains(p.LaggingVoters, nodeID)
}

// ActionKind is what an action does.
type ActionKind string

// The kinds of action, with the fields that each uses.
const (
	ActionDrain          ActionKind = "drain"           // FromID
	ActionAddReplica     ActionKind = "add_replica"     // PartitionID, ToID, and PartnerID
	ActionMoveReplica    ActionKind = "move_replica"    // PartitionID, FromID, ToID
	ActionRemoveReplica  ActionKind = "remove_replica"  // PartitionID, FromID, and PartnerID
	ActionTransferLeader ActionKind = "transfer_leader" // PartitionID, FromID, ToID
	ActionSplit          ActionKind = "split"           // PartitionID, its leader FromID, and LoadSplit
	ActionRemoveNode     ActionKind = "remove_node"     // FromID
	ActionRaiseFormat    ActionKind = "raise_format"    // FormatVersion
	ActionAnnounceFormat ActionKind = "announce_format" // ToID, FormatVersion
	ActionAnnouncePolicy ActionKind = "announce_policy" // ToID
	ActionRevokeLoss     ActionKind = "revoke_loss"     // FromID
)

// Action is one step of a plan.
type Action struct {
	Kind                      ActionKind
	PartitionID, FromID, ToID uint64
	FormatVersion             uint32
	// PartnerID is the second node of an api.Resize, or 0.
	PartnerID uint64
	// IsBalancing marks an action that waits until its cause has lasted for BalanceAfter.
	IsBalancing bool
	// LoadSplit is nil for a split by size.
	LoadSplit *LoadSplit
	// ShiftsLoad marks the transfer or split of a partition with a RequestRate.
	ShiftsLoad bool
}

// LoadSplit describes the split of a hot partition.
type LoadSplit struct {
	Key []byte
	// ChildRate is the expected Partition.RequestRate of the new partition.
	ChildRate float64
	// Candidates may lead it. They include the leader of its parent.
	Candidates []Node
}

// LogValue implements slog.LogValuer, with the fields that the action uses.
func (a Action) LogValue() slog.Value {
	attributes := []slog.Attr{slog.String("kind", string(a.Kind))}
	for _, field := range []slog.Attr{
		slog.Uint64("partition", a.PartitionID), slog.Uint64("from", a.FromID), slog.Uint64("to", a.ToID), slog.Uint64("partner", a.PartnerID),
		slog.Uint64("version", uint64(a.FormatVersion)),
	} {
		if field.Value.Uint64() != 0 {
			attributes = append(attributes, field)
		}
	}
	return slog.GroupValue(attributes...)
}
