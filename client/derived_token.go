package client

import (
	"encoding/binary"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txnclient"
)

// maxStartOffset bounds how far the drift of a caller's clock can move a start time.
const maxStartOffset = time.Hour

// Derive returns the first token of a further transaction with the same home and timeout, as
// if BeginDetached had been called startOffset later. token must be a result of BeginDetached.
// age is the time since the first attempt for a rerun, and otherwise 0.
//
// The result depends only on the arguments, so every copy of a resent call names the same
// transaction. Its ID differs from that of token only in the start time, and so keeps its tag.
func (token Token) Derive(startOffset, age time.Duration) (Token, error) {
	state, err := token.decode()
	switch {
	case err != nil:
		return nil, err
	case state.Sequence != 0:
		return nil, newInvalidError("derivation has the token of a statement, expected one from Begin")
	case startOffset < 0 || startOffset > maxStartOffset:
		return nil, newInvalidError("derivation has the start offset %v, expected 0 to %v", startOffset, maxStartOffset)
	case age < 0:
		return nil, newInvalidError("derivation has the age %v, expected at least 0", age)
	}
	binary.BigEndian.PutUint64(state.Id, uint64(TransactionID(state.Id).StartTime()+int64(startOffset)))
	state.Priority = max(state.Priority+int64(startOffset-min(age, api.MaxTimeout)), 0)
	return txnclient.EncodeToken(state), nil
}

// GetHomeSpan returns the ID, range and range generation of the transaction's home partition.
func (token Token) GetHomeSpan() (*api.Descriptor, error) {
	state, err := token.decode()
	if err != nil {
		return nil, err
	}
	home := state.Participants[0]
	return &api.Descriptor{Id: home.PartitionId, RangeGeneration: home.RangeGeneration, Start: home.Start, End: home.End}, nil
}

// GetCachedRoute returns what the client knows of a partition, which must not be modified.
// Its descriptor is nil if the partition is unknown.
func (c *Client) GetCachedRoute(partitionID uint64) *api.Route { return c.router.GetRoute(partitionID) }
