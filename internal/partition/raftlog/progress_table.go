package raftlog

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// ProgressTable has at most one entry per node. Its entries change in place, so a message
// that refers to it must be encoded on the replica's loop.
type ProgressTable []*api.ReplicaProgress

// FindEntry returns the entry of nodeID, or nil.
func (t ProgressTable) FindEntry(nodeID uint64) *api.ReplicaProgress {
	if index := slices.IndexFunc(t, func(entry *api.ReplicaProgress) bool { return entry.NodeId == nodeID }); index >= 0 {
		return t[index]
	}
	return nil
}

// LacksProgress reports whether a log with lastIndex and recoveryCount has
// less than its replica has once made durable.
func LacksProgress(lastIndex, recoveryCount uint64, expected *api.ReplicaProgress) bool {
	return lastIndex < expected.GetHeldIndex() || recoveryCount < expected.GetRecoveryCount()
}

func (l *Log) IsOlderThan(expected *api.ReplicaProgress) bool {
	return LacksProgress(l.GetLastIndex(), l.RecoveryCount, expected)
}
