package client

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/handoffdb/handoffdb/api"
)

var errOtherOperations = fmt.Errorf("%w, with other operations or statements than those of this call", ErrCommitted)

// computeCommitDigest returns api.Commit.Digest, which is never 0. A commit may be resent
// through another release, so the result for the same arguments must never change. sequence
// identifies the statements that precede operations.
func computeCommitDigest(sequence uint64, operations []Operation) uint64 {
	hash := sha256.New()
	buffer := binary.AppendUvarint(make([]byte, 0, sha256.Size), sequence)
	hash.Write(buffer)
	for _, operation := range operations {
		buffer = api.MustAppend(binary.AppendUvarint(buffer[:0], uint64(operation.condition.SizeVT())), operation.condition)
		buffer = api.MustAppend(binary.AppendUvarint(buffer, uint64(operation.mutation.SizeVT())), operation.mutation)
		hash.Write(buffer)
	}
	return binary.BigEndian.Uint64(hash.Sum(buffer[:0])) | 1
}

// acceptCommit ends a committed transaction. It fails if the operations that have taken
// effect are those of an earlier call, and differ from this call's.
func (t *Txn) acceptCommit() error {
	if api.AreDigestsInConflict(t.commitDigest, t.outcome.GetCommitDigest()) {
		return t.end(errOtherOperations)
	}
	t.finishCommitted()
	return nil
}
