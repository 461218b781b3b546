package api

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	// ownerTagShift divides the last 8 bytes of a TransactionID between the tag and the home partition.
	ownerTagShift = 33
	// MaxPartitionID is the highest home partition that a TransactionID can hold.
	MaxPartitionID = 1<<ownerTagShift - 1
)

// OwnerTag marks the transaction IDs of the restricted certificates with one name, which may use
// no other IDs. It has 31 bits, and is 0 for all other callers. It needs format version 4.
type OwnerTag uint32

// NewOwnerTag returns the tag, never 0, of a restricted certificate's common name.
func NewOwnerTag(name string) OwnerTag {
	digest := sha256.Sum256([]byte(name))
	return max(OwnerTag(binary.BigEndian.Uint64(digest[:])>>ownerTagShift), 1)
}

// Mark returns id with the tag.
func (t OwnerTag) Mark(id TransactionID) TransactionID {
	binary.BigEndian.PutUint64(id[16:], uint64(t)<<ownerTagShift|id.HomePartitionID())
	return id
}

// GetOwnerTag returns the tag that Mark has set.
func (id TransactionID) GetOwnerTag() OwnerTag {
	return OwnerTag(binary.BigEndian.Uint64(id[16:]) >> ownerTagShift)
}
