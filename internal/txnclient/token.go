package txnclient

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

const tokenVersion = 1

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of content.
func ComputeChecksum(content []byte) uint32 { return crc32.Checksum(content, checksumTable) }

func appendChecksum(content []byte) []byte {
	return binary.BigEndian.AppendUint32(content, ComputeChecksum(content))
}

// cutChecksum reverses appendChecksum. A valid content is not empty.
func cutChecksum(token []byte) (content []byte, isValid bool) {
	content = token[:max(len(token)-crc32.Size, 0)]
	return content, len(content) > 0 && ComputeChecksum(content) == binary.BigEndian.Uint32(token[len(content):])
}

// EncodeToken returns the token of a detached transaction: a version byte, state and a checksum.
func EncodeToken(state *api.TransactionToken) []byte {
	return appendChecksum(api.MustAppend(append(make([]byte, 0, 1+state.SizeVT()+crc32.Size), tokenVersion), state))
}

// DecodeToken returns the state of a well-formed token of at most maxBytes.
func DecodeToken(token []byte, maxBytes int) (*api.TransactionToken, error) {
	if len(token) <= crc32.Size || len(token) > maxBytes {
		return nil, fmt.Errorf("token has %d bytes, expected %d to %d", len(token), crc32.Size+1, maxBytes)
	}
	content, isValid := cutChecksum(token)
	if !isValid {
		return nil, errors.New("token has a wrong checksum")
	}
	if content[0] != tokenVersion {
		return nil, fmt.Errorf("token has version %d, expected %d", content[0], tokenVersion)
	}
	state := &api.TransactionToken{}
	err := state.UnmarshalVT(content[1:])
	if err == nil {
		err = validateTokenState(state)
	}
	if err != nil {
		return nil, fmt.Errorf("token is malformed: %w", err)
	}
	return state, nil
}

func validateTokenState(state *api.TransactionToken) error {
	switch count := len(state.Participants); {
	case len(state.Id) != api.TransactionIDBytes:
		return fmt.Errorf("transaction ID has %d bytes, expected %d", len(state.Id), api.TransactionIDBytes)
	case count == 0 || count > api.MaxParticipants:
		return fmt.Errorf("participant count is %d, expected 1 to %d", count, api.MaxParticipants)
	case state.Participants[0].PartitionId != api.TransactionID(state.Id).HomePartitionID():
		return fmt.Errorf("first participant %d is not the home partition", state.Participants[0].PartitionId)
	case state.TimeoutMs == 0 || int64(state.TimeoutMs) > api.MaxTimeout.Milliseconds():
		return fmt.Errorf("timeout is %d ms, expected 1 to %d", state.TimeoutMs, api.MaxTimeout.Milliseconds())
	}
	sorted := slices.Clone(state.Participants)
	slices.SortFunc(sorted, func(a, b *api.TokenParticipant) int { return bytes.Compare(a.Start, b.Start) })
	for index, p := range sorted {
		switch {
		case p.PartitionId == 0 || p.PartitionId == api.MetadataPartitionID:
			return fmt.Errorf("partition %d is not a user partition", p.PartitionId)
		case !api.IsBeforeEnd(p.Start, p.End), index > 0 && api.IsBeforeEnd(p.Start, sorted[index-1].End):
			return fmt.Errorf("range of partition %d is empty or overlaps another", p.PartitionId)
		}
	}
	return nil
}

// EncodeSnapshotToken returns the token of a detached snapshot: state and a checksum.
func EncodeSnapshotToken(state *api.SnapshotToken) []byte {
	return appendChecksum(api.MustMarshal(state))
}

// DecodeSnapshotToken returns the state of a well-formed token.
func DecodeSnapshotToken(token []byte) (*api.SnapshotToken, error) {
	state := &api.SnapshotToken{}
	if content, isValid := cutChecksum(token); !isValid || state.UnmarshalVT(content) != nil || state.SnapshotId == 0 {
		return nil, fmt.Errorf("snapshot token of %d bytes is malformed", len(token))
	}
	return state, nil
}
