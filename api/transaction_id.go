package api

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// TransactionIDBytes is the length of an encoded TransactionID.
const TransactionIDBytes = 24

// TransactionID identifies one attempt of a transaction. It holds the start
// time, a random number, an OwnerTag and the home partition, big-endian, so IDs sort by age.
type TransactionID [TransactionIDBytes]byte

// NewTransactionID builds an ID. startTime is in Unix nanoseconds.
func NewTransactionID(startTime int64, random, homePartitionID uint64) TransactionID {
	var id TransactionID
	binary.BigEndian.PutUint64(id[0:], uint64(startTime))
	binary.BigEndian.PutUint64(id[8:], random)
	binary.BigEndian.PutUint64(id[16:], homePartitionID)
	return id
}

// ParseTransactionID is the inverse of String.
func ParseTransactionID(text string) (TransactionID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != TransactionIDBytes {
		return TransactionID{}, fmt.Errorf("transaction ID %q is not %d hexadecimal digits", text, 2*TransactionIDBytes)
	}
	return TransactionID(decoded), nil
}

// StartTime returns the start time in Unix nanoseconds.
func (id TransactionID) StartTime() int64 { return int64(binary.BigEndian.Uint64(id[0:])) }

// HomePartitionID returns the partition that answers status queries.
func (id TransactionID) HomePartitionID() uint64 {
	return binary.BigEndian.Uint64(id[16:]) & MaxPartitionID
}

func (id TransactionID) String() string { return hex.EncodeToString(id[:]) }
