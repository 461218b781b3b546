package client

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"
)

// A commit that is resent through a gateway of another release must have the same digest.
func TestCommitDigestHasFixedEncoding(t *testing.T) {
	const insert, debit = "\x03\x12\x01k" + "\x06\x12\x01k\x1a\x01v", "\x00" + "\x09\x08\x02\x12\x01a\x20\x3b\x28\x00"
	hash := sha256.Sum256([]byte("\x07" + insert + debit))
	actual := computeCommitDigest(7, []Operation{Insert([]byte("k"), []byte("v")), AddWithFloor([]byte("a"), -30, 0)})
	if expected := binary.BigEndian.Uint64(hash[:]) | 1; actual != expected {
		t.Errorf("digest is %#x, expected %#x", actual, expected)
	}
}
