package router

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestKnownRouteIsObservedWithoutWriteLock(t *testing.T) {
	c := newCache(nil)
	route := newWholeRoute()
	routes := &api.Routes{
		Routes:  []*api.Route{route},
		Nodes:   []*api.NodeInfo{{Id: 1, Address: "n1:1"}},
		Leaders: []*api.LeaderHint{{PartitionId: route.Partition.Id, LeaderId: route.LeaderId, Term: route.Term}},
	}
	c.observeResponse(&api.Response{Routes: routes})
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	done := make(chan struct{})
	go func() {
		defer close(done)
		c.observeResponse(&api.Response{Error: &api.Error{Code: api.ErrorCode_ERROR_CODE_NOT_LEADER, Route: route}})
		c.observeResponse(&api.Response{Routes: routes})
	}()
	select {
	case <-done:
	case <-time.After(10 * time.Second):
		t.Error("observeResponse waits for a reader, expected no write lock for a known route")
	}
}
