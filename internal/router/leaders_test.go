package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

func TestSecondRedirectedPartitionFetchesLeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newRoutes := func(leaderID, term uint64) []*api.Route {
			routes := []*api.Route{platformtest.NewRoute(1, 1, "", "b"), platformtest.NewRoute(2, 1, "b", "c"), platformtest.NewRoute(3, 1, "c", "")}
			for _, route := range routes {
				route.LeaderId, route.Term = leaderID, term
			}
			return routes
		}
		r, script := connectScript(t, newRoutes(1, 1)...)
		moved := newRoutes(2, 2)
		script.SetRoutes(moved...)
		script.Expect(
			step{Request: "n1 p1 locate", Response: platformtest.NewErrorResponse(api.ErrorCode_ERROR_CODE_NOT_LEADER, moved[0])},
			step{Request: "n2 p1 locate", Response: success},
			step{Request: "n1 p2 locate", Response: platformtest.NewErrorResponse(api.ErrorCode_ERROR_CODE_NOT_LEADER, moved[1])},
			step{Request: "n2 p2 locate", Response: success},
			step{Request: "n2 p3 locate", Response: success},
		)
		// Connect made the first request.
		for index, expected := range []int{1, 2, 2} {
			if _, err := r.Call(t.Context(), NewLocateRequest(uint64(index+1)), 0); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Millisecond)
			if actual := script.GetRouteRequestCount(); actual != expected {
				t.Errorf("there were %d route requests after call %d, expected %d", actual, index+1, expected)
			}
		}
	})
}
