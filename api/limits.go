// Package api defines HandoffDB's client protocol and the limits that
// clients and nodes both enforce. Applications use package client instead.
package api

import "time"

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
	// IdleTimeout is how long the locks of a vanished client remain.
	IdleTimeout = 10 * time.Second

	// MetadataPartitionID is the partition that stores membership and allocates
	// partition IDs. Its keys are separate from the user's key space.
	MetadataPartitionID = 1 << 32
	// ReplicaCount is the number of replicas of a partition, in a cluster that was
	// founded with at least that many nodes.
	ReplicaCount = 3
)
