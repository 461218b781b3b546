package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// wideFixture knows wideCutCount partitions before its own.
type wideFixture struct{ *fixture }

func (wideFixture) ListRoutes(_, _ []byte) (routes []*api.Route) {
	for index := range byte(wideCutCount) {
		routes = append(routes, &api.Route{Partition: &api.Descriptor{Id: uint64(index) + 2, Start: []byte{index}, End: []byte{index + 1}}})
	}
	return routes
}

func TestUnansweredSurveyIsRepeatedWithoutTheTurn(t *testing.T) {
	f := newFixture(t)
	f.formatVersion, f.manager.replica = cutFormatVersion, wideFixture{f}
	f.partition.State.Partition.Start = []byte{wideCutCount}
	pin := newPin(1)
	pin.PinRange = &api.RangeRead{Start: []byte{0}, End: []byte("a")}
	f.requireWaiting(f.send(pin))
	f.advanceTime(3 * retryInterval)
	for range 20 {
		f.advanceTime(retryInterval)
		require.Zero(t, len(f.resources.wideCuts), "coordinators that have or await the turn")
	}
	require.Greater(t, len(f.peerCalls), wideCutCount)
	for count := 0; count < 10 && len(f.resources.wideCuts) == 0; count++ {
		f.advanceTime(retryInterval / 2)
		f.answerPeerCalls(&api.Response{CutReply: &api.CutReply{Accepted: true}})
	}
	require.Equal(t, 1, len(f.resources.wideCuts), "the hold needs the turn")
	require.NotEmpty(t, f.manager.coordinators[0].held)
}
