package gateway

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/util/quota"
)

func TestBytesWrittenDuringStallCheckCountAsProgress(t *testing.T) {
	responses, socket := newResponseShare(quota.NewPool(1, 1), &atomic.Uint64{}), &socketProgress{}
	responses.Charge(1)
	responses.startCount.Add(1)
	socket.recordCheck(nil)
	responses.recordTransmission(&meteredResponse{share: responses}, 3*minProgressBytes)
	socket.writtenBytes.Add(3 * minProgressBytes)
	require.False(t, responses.isStalled(socket))
	for index := range 4 {
		socket.recordCheck(nil)
		socket.deliveredBytes += minProgressBytes
		require.Equal(t, index == 3, responses.isStalled(socket), "stalled after %d deliveries", index+1)
	}
}
