package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/transport"
)

func TestRefusedCommitOfReleasedClientIsNotExecutedOnAnotherConnection(t *testing.T) {
	const burstSize = 4000
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	dialNode := func() *transport.Conn {
		conn, err := transport.Dial(t.Context(), cluster.Nodes[0].Address, transport.DialOptions{})
		require.NoError(t, err)
		timer := time.AfterFunc(testTimeout, func() { conn.Close() })
		t.Cleanup(func() { timer.Stop(); conn.Close() })
		return conn
	}
	startTime := time.Now().UnixNano()
	newCommit := func(requestID uint64, timeout time.Duration) *api.Request {
		id := api.NewTransactionID(startTime, requestID, 1)
		return &api.Request{Id: requestID, PartitionId: 1, RangeGeneration: 1, TimeoutMs: uint32(timeout.Milliseconds()), Body: &api.Request_Commit{Commit: &api.Commit{
			Header:       &api.TransactionHeader{Id: id[:], Sequence: 1, TimeoutMs: uint32(testTimeout.Milliseconds())},
			Participants: []uint64{1},
			Mutations:    []*api.Mutation{{Key: fmt.Appendf([]byte{1}, "%d", requestID)}},
		}}}
	}
	// A commit that is queued for a millisecond is refused.
	original, refusedID := dialNode(), uint64(0)
	for lastID := uint64(0); refusedID == 0; {
		for range burstSize {
			lastID++
			original.Send(newCommit(lastID, time.Millisecond))
		}
		original.Flush()
		for range burstSize {
			response := &api.Response{}
			if require.NoError(t, original.Receive(response)); response.GetError().GetCode() == api.ErrorCode_ERROR_CODE_OVERLOADED {
				refusedID = response.Id
			}
		}
	}
	replay, response := dialNode(), &api.Response{}
	replay.Send(newCommit(refusedID, testTimeout))
	replay.Flush()
	require.NoError(t, replay.Receive(response))
	require.Equal(t, api.TransactionState_TRANSACTION_STATE_ABORTED, response.GetOutcome().GetState(), "response is {%v}", response)
}
