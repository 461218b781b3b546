// Package platformtest provides a platform whose nodes follow a script. It must be
// used inside synctest.Test, which makes its time virtual.
//
// Node N has the address "nN:1". GetRoutes is answered from a table, and RenewLease is recorded.
// Every other request must match the next step of the script.
package platformtest

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

const (
	nodeCount = 6
	// mailboxCapacity exceeds the deliveries that any test leaves unread.
	mailboxCapacity = 1024
)

// Endpoints holds the address of node 1.
var Endpoints = []string{"n1:1"}

// Step is one expected request and the node's reaction. Without Response and
// IsDisconnected, the node is silent.
type Step struct {
	// Request is the node, such as "n1", a space and the result of formatRequest.
	Request        string
	Response       *api.Response
	IsDisconnected bool
	Delay          time.Duration
}

// Renewal is a request that the node at Address has received.
type Renewal struct {
	Address string
	*api.RenewLease
}

// Script implements platform.Platform and platform.Network. Its random numbers are
// all 0, so backoff has no jitter and a random replica is the first.
type Script struct {
	platform.Platform
	t         *testing.T
	startTime time.Time

	mutex  sync.Mutex
	steps  []Step
	routes []*api.Route
	// routeRequestCount counts the GetRoutes requests.
	routeRequestCount int
	renewals          []Renewal
	// fallback, if set, answers the requests after the last step.
	fallback func(text string, request *api.Request) *api.Response
}

// NewScript returns a platform with the given routes. The test fails if it ends
// before all expected requests were sent.
func NewScript(t *testing.T, routes ...*api.Route) *Script {
	s := &Script{Platform: platform.FromContext(t.Context()), t: t, startTime: time.Now(), routes: routes}
	t.Cleanup(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if len(s.steps) > 0 {
			t.Errorf("request %q was expected, but not sent", s.steps[0].Request)
		}
	})
	return s
}

// NewRoute returns a route in term 1 with voters 1, 2 and 3 and leader 1. generation
// is both of its generations.
func NewRoute(id, generation uint64, start, end string) *api.Route {
	return &api.Route{LeaderId: 1, Term: 1, Partition: &api.Descriptor{
		Id: id, Start: []byte(start), End: []byte(end), Generation: generation, RangeGeneration: generation, Voters: []uint64{1, 2, 3},
	}}
}

// NewErrorResponse returns an error response with route, which may be nil.
func NewErrorResponse(code api.ErrorCode, route *api.Route) *api.Response {
	return &api.Response{Error: &api.Error{Code: code, Route: route}}
}

// GetContext returns the test's context, carrying the script.
func (s *Script) GetContext() context.Context { return platform.NewContext(s.t.Context(), s) }

// Expect appends steps to the script.
func (s *Script) Expect(steps ...Step) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.steps = append(s.steps, steps...)
}

// SetRoutes replaces the table from which GetRoutes is answered.
func (s *Script) SetRoutes(routes ...*api.Route) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.routes = routes
}

// SetFallback makes respond answer the requests after the last step.
func (s *Script) SetFallback(respond func(text string, request *api.Request) *api.Response) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fallback = respond
}

// GetRouteRequestCount returns the number of GetRoutes requests so far.
func (s *Script) GetRouteRequestCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.routeRequestCount
}

// TakeRenewals returns the renewals since its last call.
func (s *Script) TakeRenewals() (renewals []Renewal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	renewals, s.renewals = s.renewals, nil
	return renewals
}

func (s *Script) GetMonotonicTime() time.Duration { return time.Since(s.startTime) }

func (s *Script) GetRandom() uint64 { return 0 }

func (s *Script) NewNetwork(*tls.Config) platform.Network { return s }

func (s *Script) PinCluster(_ context.Context, _ []string, expected api.ClusterIdentity) (*platform.ClusterPin, error) {
	return platform.NewClusterPin(expected), nil
}

func (s *Script) Close() {}

func (s *Script) IsLosingPackets(string) bool { return false }

func (s *Script) GetProgress(string) int64 { return 0 }

func (s *Script) NewMailbox() platform.Mailbox {
	return &mailbox{s, make(chan platform.Delivery, mailboxCapacity), make(chan struct{}, 1)}
}

func (s *Script) SendOneWay(address string, request *api.Request) { s.takeStep(address, request) }

func (s *Script) takeStep(address string, request *api.Request) Step {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if query := request.GetGetRoutes(); query != nil {
		s.routeRequestCount++
		return Step{Response: s.answerRoutes(query), Delay: time.Microsecond}
	}
	if renewal := request.GetRenewLease(); renewal != nil {
		s.renewals = append(s.renewals, Renewal{address, renewal})
		return Step{}
	}
	text := strings.TrimSuffix(address, ":1") + " " + formatRequest(request)
	switch {
	case len(s.steps) == 0 && s.fallback != nil:
		return Step{Response: s.fallback(text, proto.CloneOf(request))}
	case len(s.steps) == 0:
		s.t.Errorf("request is %q, expected none", text)
	case s.steps[0].Request != text:
		s.t.Errorf("request is %q, expected %q", text, s.steps[0].Request)
	default:
		step := s.steps[0]
		s.steps = s.steps[1:]
		return step
	}
	return Step{Response: api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "unexpected request")}
}

func (s *Script) answerRoutes(query *api.GetRoutes) *api.Response {
	routes := &api.Routes{}
	if query.LocalLeaders {
		for _, route := range s.routes {
			routes.Leaders = append(routes.Leaders, &api.LeaderHint{PartitionId: route.Partition.Id, LeaderId: route.LeaderId, Term: route.Term})
		}
		return &api.Response{Routes: routes}
	}
	for id := range uint64(nodeCount) {
		routes.Nodes = append(routes.Nodes, &api.NodeInfo{Id: id + 1, Address: fmt.Sprintf("n%d:1", id+1)})
	}
	for _, route := range s.routes {
		isMatch := route.Partition.Id == query.PartitionId || query.PartitionId == 0 && route.Partition.Overlaps(query.Start, query.End)
		if isMatch && len(routes.Routes) < api.MaxRoutesPerResponse {
			routes.Routes = append(routes.Routes, route)
		}
	}
	return &api.Response{Routes: routes}
}

type mailbox struct {
	script     *Script
	deliveries chan platform.Delivery
	wake       chan struct{}
}

func (m *mailbox) Send(address string, tag uint64, request *api.Request) {
	step := m.script.takeStep(address, request)
	delivery := platform.Delivery{Tag: tag, Response: proto.CloneOf(step.Response)}
	if step.IsDisconnected {
		delivery.Err = errors.New("connection refused")
	}
	switch {
	case delivery.Response == nil && delivery.Err == nil:
	case step.Delay == 0:
		m.deliveries <- delivery
	default:
		time.AfterFunc(step.Delay, func() { m.deliveries <- delivery })
	}
}

func (m *mailbox) Receive(ctx context.Context, timeout time.Duration) (platform.Delivery, bool) {
	if len(m.deliveries) > 0 {
		return <-m.deliveries, true
	}
	select {
	case delivery := <-m.deliveries:
		return delivery, true
	case <-m.wake:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return platform.Delivery{}, false
}

func (m *mailbox) Wake() {
	select {
	case m.wake <- struct{}{}:
	default:
	}
}

func (m *mailbox) Close() {}
