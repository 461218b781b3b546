package requests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestEveryTypeIsIdempotentOrFenced(t *testing.T) {
	// The selectors in these bodies choose further declarations.
	requests := []*api.Request{
		{Body: &api.Request_Status{Status: &api.Status{Settle: true}}},
		{Body: &api.Request_Read{Read: &api.Read{SnapshotId: 1}}},
		{Body: &api.Request_GetFeeds{GetFeeds: &api.GetFeeds{Name: "name"}}},
		{Body: &api.Request_GetSnapshots{GetSnapshots: &api.GetSnapshots{Name: "name"}}},
		{Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{PartitionId: 1}}},
	}
	body := (&api.Request{}).ProtoReflect().Descriptor().Oneofs().ByName("body")
	for index := range body.Fields().Len() {
		request := &api.Request{}
		request.ProtoReflect().Mutable(body.Fields().Get(index))
		requests = append(requests, request)
	}
	for _, request := range requests {
		name, rule := request.ProtoReflect().WhichOneof(body).Name(), Describe(request).lateCopy
		require.NotZero(t, rule.kind, "Describe declares %s neither idempotent nor fenced", name)
		require.Equal(t, rule.kind == copyIdempotent, rule.detail == "", "the detail of %s is %q", name, rule.detail)
	}
}
