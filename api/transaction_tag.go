package api

import (
	"encoding/binary"
	"hash/fnv"
)

// tagShift leaves 40 random bits to tell apart the IDs with the same start time and
// home partition. The other 24 bits of the random number hold the tag.
const tagShift = 40

// TransactionTag marks the transaction IDs of one cluster, so that a cluster which
// was restored from a backup can tell them from those of the original. The zero
// value, for a cluster without an identity, marks nothing.
type TransactionTag uint64

// NewTransactionTag returns the tag of the cluster with the given identity.
func NewTransactionTag(identity ClusterIdentity) TransactionTag {
	if identity == "" {
		return 0
	}
	digest := fnv.New64a()
	digest.Write([]byte(identity))
	return TransactionTag(digest.Sum64() | 1)
}

// Mark returns id with the tag.
func (t TransactionTag) Mark(id TransactionID) TransactionID {
	if t == 0 {
		return id
	}
	// The bits depend on the ID, so a chance match concerns one ID, not a whole cluster.
	const multiplier = 0x9e3779b97f4a7c15
	random := binary.BigEndian.Uint64(id[8:]) & (1<<tagShift - 1)
	hash := (uint64(t) ^ random) * multiplier
	hash = (hash ^ hash>>32) * multiplier
	binary.BigEndian.PutUint64(id[8:], hash>>tagShift<<tagShift|random)
	return id
}

// Matches reports whether id has the tag. One in 2^24 other IDs matches by chance.
func (t TransactionTag) Matches(id TransactionID) bool { return t != 0 && t.Mark(id) == id }

// DeriveForUnsafeRecovery returns the tag of the IDs whose home has unsafeRecoveryCount. It proves,
// without a clock, that a transaction began after that unsafe recovery.
func (t TransactionTag) DeriveForUnsafeRecovery(unsafeRecoveryCount uint64) TransactionTag {
	if t == 0 {
		return 0
	}
	return t + TransactionTag(unsafeRecoveryCount<<tagShift)
}
