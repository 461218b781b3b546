// Package api defines HandoffDB's client protocol and the limits that
// clients and nodes both enforce. Applications use package client instead.
package api

import (
	"bytes"
	fmt "fmt"
	"time"
)

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate .. --template ../buf.gen.yaml --output ..

const (
	// MaxKeyBytes bounds a key. A key is never empty.
	MaxKeyBytes = 4 << 10
	// MaxValueBytes bounds a value, so that one row delays a log only briefly.
	MaxValueBytes = 1 << 20
	// MaxRequestBytes bounds an encoded Request. A client divides a larger
	// write set into several statements.
	MaxRequestBytes = 4 << 20
	// MaxResponseBytes bounds an encoded Response.
	MaxResponseBytes = 16 << 20
	// MaxPeerMessageBytes bounds an encoded PeerMessage.
	MaxPeerMessageBytes = 32 << 20
	// MaxEntryBytes bounds an encoded Command. It leaves room for the envelope, or for
	// the rows that precede a stored prepare record in a snapshot chunk.
	MaxEntryBytes = MaxPeerMessageBytes - 1<<20
	// MaxAddedBytes bounds the values that the additions of one Commit rewrite.
	MaxAddedBytes = 16 << 20
	// MaxPageRows bounds the rows of one page, and the keys of one request.
	MaxPageRows = 4096
	// MaxPageBytes ends a page after the row that reaches it.
	MaxPageBytes = 1 << 20
	// MaxParticipants bounds the partitions of one transaction.
	MaxParticipants = 1024
	// MaxReleaseIDs bounds the transactions of one Release, which a loop ends in one turn.
	MaxReleaseIDs = 1024
	// MaxRoutesPerResponse bounds one answer to GetRoutes.
	MaxRoutesPerResponse = 4096

	// MaxTimeout bounds the lifetime of a transaction or snapshot.
	MaxTimeout = 24 * time.Hour
	// IdleTimeout is how long the locks of a vanished client remain if they block no request.
	IdleTimeout = 10 * time.Second

	// MetadataPartitionID is the partition that stores membership and allocates
	// partition IDs. Its keys are separate from the user's key space.
	MetadataPartitionID = 1 << 32
	// ReplicaCount is the default number of replicas of a partition, in a cluster with at
	// least that many nodes. See ClusterPolicy.
	ReplicaCount = 3
)

// ValidateKey checks key against the key limits.
func ValidateKey(key []byte) error {
	if len(key) == 0 || len(key) > MaxKeyBytes {
		return fmt.Errorf("key has %d bytes, expected 1 to %d", len(key), MaxKeyBytes)
	}
	return nil
}

// ValidateRow checks key and value against their limits.
func ValidateRow(key, value []byte) error {
	if len(value) > MaxValueBytes {
		return fmt.Errorf("value has %d bytes, expected at most %d", len(value), MaxValueBytes)
	}
	return ValidateKey(key)
}

// ValidateRange checks [start, end). An empty end is unbounded. A bound may
// exceed MaxKeyBytes by one byte, to name the successor of a key.
func ValidateRange(start, end []byte) error {
	if length := max(len(start), len(end)); length > MaxKeyBytes+1 {
		return fmt.Errorf("range bound has %d bytes, expected at most %d", length, MaxKeyBytes+1)
	}
	if len(end) > 0 && bytes.Compare(start, end) > 0 {
		return fmt.Errorf("range start %q is after end %q", start, end)
	}
	return nil
}

// MaxRestoreWrites bounds the writes of one Restore, which a loop applies in one turn.
const MaxRestoreWrites = 1024
