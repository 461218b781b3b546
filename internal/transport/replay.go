package transport

import (
	"math/rand/v2"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// replayWindowSize is the number of recent request IDs that may arrive in any order.
	replayWindowSize = 64
	// maxRequestIDGap bounds the IDs that a client may skip, which it does for cancelled
	// requests. The IDs of another connection are this close with a probability of 2^-30.
	maxRequestIDGap = 1 << 32
)

// ReplayFilter recognizes the commits that a proxy has delivered again. A client takes the
// refusal of its only copy of a commit as final, and a node logs nothing for it, so a second
// delivery could take effect after the client has reported that there are no effects. It does
// the same for first statements, whose replay would open a context that no client releases.
//
// Request IDs increase on each connection. They start at a random base on each connection
// of package client, so a request of another connection is recognized too. The zero value has
// base 0. A ReplayFilter is not safe for concurrent use.
type ReplayFilter struct {
	highestID uint64
	// Bit N of receivedBits is set if highestID-N has been received.
	receivedBits uint64
}

func drawRequestIDBase() uint64 { return rand.Uint64()>>2 | 1 }

// GetRequestIDBase returns the number that the IDs of the connection's requests must count up from.
func (c *Conn) GetRequestIDBase() uint64 { return c.hello.requestIDBase }

// NewReplayFilter returns the filter for the requests of an accepted connection.
func (c *Conn) NewReplayFilter() *ReplayFilter { return &ReplayFilter{highestID: c.GetRequestIDBase()} }

// AdmitRequest must be called for each received request. It reports false for one that
// must be dropped without a response. If that was no replay, its client resends it.
func (f *ReplayFilter) AdmitRequest(request *api.Request) bool {
	opensContext := request.GetStatement() != nil && request.GetStatement().GetHeader().GetEpoch() == 0
	return request.Id == 0 || f.recordID(request.Id) || request.GetCommit() == nil && !opensContext
}

func (f *ReplayFilter) recordID(id uint64) (isNew bool) {
	if id > f.highestID {
		if id-f.highestID > maxRequestIDGap {
			return false
		}
		f.receivedBits, f.highestID = f.receivedBits<<(id-f.highestID), id
	}
	offset := f.highestID - id
	isNew = offset < replayWindowSize && f.receivedBits>>offset&1 == 0
	f.receivedBits |= 1 << offset
	return isNew
}
