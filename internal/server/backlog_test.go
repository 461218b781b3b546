package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/node"
)

// oddLoopBacklog is a node with two loops, of which that of the odd partitions has a backlog.
type oddLoopBacklog struct{}

func (oddLoopBacklog) GetBacklog() int { return node.MaxBacklog + 1 }

func (b oddLoopBacklog) EstimateBacklog(partitionID uint64) int {
	return int(partitionID%2) * 2 * b.GetBacklog()
}

func TestRequestToNodeIsPausedByEveryLoop(t *testing.T) {
	for _, testCase := range []struct {
		request  *api.Request
		expected bool
	}{
		{&api.Request{Body: &api.Request_AbandonVoters{AbandonVoters: &api.AbandonVoters{}}}, true},
		{&api.Request{Body: &api.Request_GetNodeStatus{GetNodeStatus: &api.GetNodeStatus{}}}, true},
		{&api.Request{Body: &api.Request_Drain{Drain: &api.Drain{}}}, true},
		{&api.Request{Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{}}}, false},
		{&api.Request{Body: &api.Request_RenewLease{RenewLease: &api.RenewLease{}}}, false},
		{&api.Request{Body: &api.Request_GetDigest{GetDigest: &api.GetDigest{PartitionId: 1}}}, true},
		{&api.Request{Body: &api.Request_GetDigest{GetDigest: &api.GetDigest{PartitionId: 2}}}, false},
		{&api.Request{PartitionId: 1, Body: &api.Request_Read{Read: &api.Read{}}}, true},
		{&api.Request{PartitionId: 2, Body: &api.Request_Read{Read: &api.Read{}}}, false},
	} {
		require.Equal(t, testCase.expected, isBacklogged(oddLoopBacklog{}, testCase.request), "request %v", testCase.request)
	}
}
