package router

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

type step = platformtest.Step

var success = &api.Response{}

func connectScript(t *testing.T, routes ...*api.Route) (*Router, *platformtest.Script) {
	t.Helper()
	script := platformtest.NewScript(t, routes...)
	r, err := Connect(script.GetContext(), platformtest.Endpoints, nil, "")
	if err != nil {
		t.Fatalf("Connect: %v", err)
	}
	t.Cleanup(r.Close)
	return r, script
}

func newWholeRoute() *api.Route { return platformtest.NewRoute(1, 1, "", "") }

func newRedirect(leaderID, term uint64) *api.Response {
	route := newWholeRoute()
	route.LeaderId, route.Term = leaderID, term
	return platformtest.NewErrorResponse(api.ErrorCode_ERROR_CODE_NOT_LEADER, route)
}

func newReadRequest() *api.Request {
	return &api.Request{PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Read{Read: &api.Read{}}}
}

func TestCallReachesLeader(t *testing.T) {
	const millisecond = time.Millisecond
	contextLost := platformtest.NewErrorResponse(api.ErrorCode_ERROR_CODE_CONTEXT_LOST, nil)
	overloaded := &api.Response{Error: &api.Error{Code: api.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: 30}}
	testCases := []struct {
		name             string
		shedding         Shedding
		steps            []step
		expectedCode     api.ErrorCode
		expectedDuration time.Duration
		expectedLeaderID uint64
		// electionTime, if not 0, is when the nodes begin to report node 3 as the leader.
		electionTime time.Duration
	}{
		{
			name:             "new hint is followed at once",
			steps:            []step{{Request: "n1 p1 read", Response: newRedirect(3, 2)}, {Request: "n3 p1 read", Response: success}},
			expectedLeaderID: 3,
		},
		{
			name:             "failed connection moves on at once",
			steps:            []step{{Request: "n1 p1 read", IsDisconnected: true}, {Request: "n2 p1 read", Response: success}},
			expectedLeaderID: 2,
		},
		{
			name: "hint to the dead leader causes backoff",
			steps: []step{
				{Request: "n1 p1 read", IsDisconnected: true},
				{Request: "n2 p1 read", Response: newRedirect(1, 1)},
				{Request: "n3 p1 read", Response: newRedirect(1, 1)},
				{Request: "n1 p1 read", IsDisconnected: true},
				{Request: "n2 p1 read", Response: newRedirect(3, 2)},
				{Request: "n3 p1 read", Response: success},
			},
			expectedDuration: (2 + 4) * millisecond, expectedLeaderID: 3,
		},
		{
			name: "hint of an earlier term is ignored",
			steps: []step{
				{Request: "n1 p1 read", Response: newRedirect(2, 2)},
				{Request: "n2 p1 read", Response: newRedirect(1, 1)},
				{Request: "n3 p1 read", Response: success},
			},
			expectedDuration: millisecond, expectedLeaderID: 3,
		},
		{
			name: "replicas that name each other cause backoff",
			steps: []step{
				{Request: "n1 p1 read", Response: newRedirect(2, 1)},
				{Request: "n2 p1 read", Response: newRedirect(1, 1)},
				{Request: "n1 p1 read", Response: newRedirect(2, 1)},
				{Request: "n2 p1 read", Response: newRedirect(1, 1)},
				{Request: "n1 p1 read", Response: success},
			},
			expectedDuration: 8 * millisecond, expectedLeaderID: 1,
		},
		{
			name: "lock wait is neither probed nor resent",
			steps: []step{
				{Request: "n1 p1 read", Response: success, Delay: 250 * millisecond},
			},
			expectedDuration: 250 * millisecond, expectedLeaderID: 1,
		},
		{
			name: "paused leader is left when a watch names another",
			steps: []step{
				{Request: "n1 p1 read"},
				{Request: "n3 p1 read", Response: success},
			},
			expectedDuration: 100*millisecond + time.Microsecond, expectedLeaderID: 3, electionTime: 50 * millisecond,
		},
		{
			name: "late answer to a superseded copy is accepted",
			steps: []step{
				{Request: "n1 p1 read", Response: success, Delay: 150 * millisecond},
				{Request: "n3 p1 read"},
			},
			expectedDuration: 150 * millisecond, expectedLeaderID: 3, electionTime: 50 * millisecond,
		},
		{
			name: "late error of a superseded copy is ignored",
			steps: []step{
				{Request: "n1 p1 read", Response: contextLost, Delay: 150 * millisecond},
				{Request: "n3 p1 read", Response: success, Delay: 80 * millisecond},
			},
			expectedDuration: 180*millisecond + time.Microsecond, expectedLeaderID: 3, electionTime: 50 * millisecond,
		},
		{
			name: "silent follower is left",
			steps: []step{
				{Request: "n1 p1 read", IsDisconnected: true},
				{Request: "n2 p1 read"},
				{Request: "n3 p1 read", Response: success},
			},
			expectedDuration: 100*millisecond + time.Microsecond, expectedLeaderID: 3, electionTime: 50 * millisecond,
		},
		{
			name: "silent follower is left after the election",
			steps: []step{
				{Request: "n1 p1 read", IsDisconnected: true},
				{Request: "n2 p1 read"},
				{Request: "n3 p1 read", Response: success},
			},
			expectedDuration: 200*millisecond + time.Microsecond, expectedLeaderID: 3, electionTime: 150 * millisecond,
		},
		{
			name: "busy successor receives one copy, and the dead leader no probe",
			steps: []step{
				{Request: "n1 p1 read", IsDisconnected: true},
				{Request: "n2 p1 read", Response: success, Delay: 350 * millisecond},
			},
			expectedDuration: 350 * millisecond, expectedLeaderID: 2,
		},
		{
			name:         "lost context confirms the leader",
			steps:        []step{{Request: "n1 p1 read", IsDisconnected: true}, {Request: "n2 p1 read", Response: contextLost}},
			expectedCode: api.ErrorCode_ERROR_CODE_CONTEXT_LOST, expectedLeaderID: 2,
		},
		{
			name:             "overload delays the resend",
			steps:            []step{{Request: "n1 p1 read", Response: overloaded}, {Request: "n1 p1 read", Response: success}},
			expectedDuration: 30 * millisecond, expectedLeaderID: 1,
		},
		{
			name: "overload sheds the only copy", shedding: ShedUnexecuted,
			steps:        []step{{Request: "n1 p1 read", Response: overloaded}},
			expectedCode: api.ErrorCode_ERROR_CODE_OVERLOADED, expectedLeaderID: 1,
		},
		{
			name: "overload does not shed a request that may have executed", shedding: ShedUnexecuted,
			steps: []step{
				{Request: "n1 p1 read", Response: newRedirect(2, 2)},
				{Request: "n2 p1 read", Response: overloaded},
				{Request: "n2 p1 read", Response: success},
			},
			expectedDuration: 30 * millisecond, expectedLeaderID: 2,
		},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, script := connectScript(t, newWholeRoute())
				script.Expect(testCase.steps...)
				if testCase.electionTime != 0 {
					time.AfterFunc(testCase.electionTime, func() { script.SetRoutes(newSuccessorRoute()) })
				}
				startTime, batch := time.Now(), r.NewBatch()
				defer batch.Close()
				batch.Start(&Call{Request: newReadRequest(), Shedding: testCase.shedding})
				call, err := batch.Wait(t.Context())
				if err != nil || GetErrorCode(call.Err) != testCase.expectedCode {
					t.Fatalf("Wait = %+v, %v, expected code %s", call, err, testCase.expectedCode)
				}
				if duration := time.Since(startTime); duration != testCase.expectedDuration {
					t.Errorf("call took %v, expected %v", duration, testCase.expectedDuration)
				}
				if leaderID := r.GetRoute(1).LeaderId; leaderID != testCase.expectedLeaderID {
					t.Errorf("cached leader is %d, expected %d", leaderID, testCase.expectedLeaderID)
				}
			})
		})
	}
}

func newSuccessorRoute() *api.Route {
	route := newWholeRoute()
	route.LeaderId, route.Term = 3, 2
	return route
}

// No watch reports the successor, as if its push were lost.
func TestSilentCallsShareProbes(t *testing.T) {
	const expected = 3 * minResendInterval
	checkSharedProbes(t, newRedirect(1, 1), expected)
	checkSharedProbes(t, nil, expected)
}

// checkSharedProbes answers two probes with earlyResponse, and the third with the new leader.
func checkSharedProbes(t *testing.T, earlyResponse *api.Response, expected time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const callerCount = 50
		r, script := connectScript(t, newWholeRoute())
		probeCount := 0
		script.SetFallback(func(text string, _ *api.Request) *api.Response {
			if text == "n3 p1 read" {
				return success
			}
			if strings.HasSuffix(text, "locate") {
				if probeCount++; probeCount == 3 {
					return newRedirect(3, 2)
				}
				return earlyResponse
			}
			return nil
		})
		startTime := time.Now()
		var group sync.WaitGroup
		for range callerCount {
			group.Go(func() {
				if _, err := r.Call(t.Context(), newReadRequest(), 0); err != nil {
					t.Errorf("Call: %v", err)
				}
			})
		}
		group.Wait()
		if duration := time.Since(startTime); probeCount != 3 || duration != expected {
			t.Errorf("calls took %d probes and %v, expected 3 and %v", probeCount, duration, expected)
		}
	})
}

func TestSilentLeaderReceivesResendsWithBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, script := connectScript(t, newWholeRoute())
		copyCount := 0
		script.SetFallback(func(text string, _ *api.Request) *api.Response {
			if text != "n1 p1 read" {
				return newRedirect(1, 1)
			}
			copyCount++
			return nil
		})
		_, err := r.Call(t.Context(), newReadRequest(), script.GetMonotonicTime()+7500*time.Millisecond)
		if !errors.Is(err, ErrDeadline) || copyCount != 4 {
			t.Errorf("Call = %v after %d copies, expected ErrDeadline after copies at 0, 1, 3 and 7 s", err, copyCount)
		}
	})
}

func TestCallFindsMovedReplicas(t *testing.T) {
	for name, staleResponse := range map[string]*api.Response{
		"old replicas know nothing": platformtest.NewErrorResponse(api.ErrorCode_ERROR_CODE_NOT_LEADER, nil),
		"old replicas are silent":   nil,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, script := connectScript(t, newWholeRoute())
				moved := newWholeRoute()
				moved.Partition.Generation, moved.Partition.Voters, moved.LeaderId = 9, []uint64{4, 5, 6}, 0
				script.SetRoutes(moved)
				script.SetFallback(func(text string, _ *api.Request) *api.Response {
					if text == "n5 p1 read" {
						return success
					}
					return staleResponse
				})
				if _, err := r.Call(t.Context(), newReadRequest(), script.GetMonotonicTime()+5*time.Second); err != nil {
					t.Errorf("Call: %v", err)
				}
			})
		})
	}
}

func TestRangeChangeIsReportedOnlyWithNewerRoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, script := connectScript(t, newWholeRoute())
		rangeChanged := platformtest.NewErrorResponse(api.ErrorCode_ERROR_CODE_RANGE_CHANGED, nil)
		script.SetRoutes(platformtest.NewRoute(1, 2, "", "m"))
		script.SetFallback(func(string, *api.Request) *api.Response { return rangeChanged })
		_, err := r.Call(t.Context(), newReadRequest(), 0)
		if generation := r.GetRoute(1).Partition.RangeGeneration; GetErrorCode(err) != api.ErrorCode_ERROR_CODE_RANGE_CHANGED || generation != 2 {
			t.Errorf("Call = %v with range generation %d cached, expected RANGE_CHANGED with 2", err, generation)
		}
	})
}

func TestCallEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, script := connectScript(t, newWholeRoute())
		script.SetFallback(func(string, *api.Request) *api.Response { return nil })
		if _, err := r.Call(t.Context(), NewLocateRequest(77), 0); !errors.Is(err, ErrUnknownPartition) {
			t.Errorf("Call to an unknown partition = %v, expected %v", err, ErrUnknownPartition)
		}
		if route := r.GetRoute(77); route.Partition != nil || r.cache.findPartition(77) != nil {
			t.Errorf("the cache has an entry for the unknown partition with route %v, expected none", route)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := r.Call(ctx, newReadRequest(), 0); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Call past the context's deadline = %v, expected %v", err, context.DeadlineExceeded)
		}
		time.AfterFunc(time.Second, r.Close)
		if _, err := r.Call(t.Context(), newReadRequest(), 0); !errors.Is(err, ErrClosed) {
			t.Errorf("Call during Close = %v, expected %v", err, ErrClosed)
		}
	})
}
