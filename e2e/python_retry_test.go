package e2e

import (
	"context"
	"net"
	"strconv"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/handoffdb/handoffdb/api/gateway"
)

const requestedRetryDelay = 500 * time.Millisecond

// refusingGateway answers each Execute with the next of its codes, and then finds no rows.
type refusingGateway struct {
	gateway.UnimplementedGatewayServer
	codes     chan codes.Code
	callTimes chan time.Time
}

func (*refusingGateway) Begin(context.Context, *gateway.BeginRequest) (*gateway.BeginResponse, error) {
	return &gateway.BeginResponse{}, nil
}

func (g *refusingGateway) Execute(ctx context.Context, request *gateway.ExecuteRequest) (*gateway.ExecuteResponse, error) {
	g.callTimes <- time.Now()
	if err := grpc.SetTrailer(ctx, metadata.Pairs("handoffdb-retry-after-ms", strconv.FormatInt(requestedRetryDelay.Milliseconds(), 10))); err != nil {
		return nil, err
	}
	return &gateway.ExecuteResponse{Values: make([]*gateway.Value, len(request.Reads))}, status.Error(<-g.codes, "refused")
}

func (*refusingGateway) Commit(context.Context, *gateway.CommitRequest) (*gateway.CommitResponse, error) {
	return &gateway.CommitResponse{}, nil
}

func TestPythonPaymentWaitsForRequestedRetryDelay(t *testing.T) {
	python := findPython(t)
	c := &testCluster{t: t, ctx: t.Context()}
	refusals := []codes.Code{codes.ResourceExhausted, codes.Aborted}
	service := &refusingGateway{codes: make(chan codes.Code, len(refusals)), callTimes: make(chan time.Time, 100)}
	for _, code := range refusals {
		service.codes <- code
	}
	close(service.codes)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	c.requireSuccess(err)
	server := grpc.NewServer()
	gateway.RegisterGatewayServer(server, service)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	output, _ := c.newPythonCommand(python, c.generatePythonStubs(python),
		"../examples/python/payment.py", "--gateways", listener.Addr().String(), "order-1", "alice", "zoe", "1").Output()
	if expected := "rerunning: refused\ninsufficient funds\n"; string(output) != expected {
		t.Fatalf("the payment printed %q, expected %q", output, expected)
	}
	refusalTime := <-service.callTimes
	for _, code := range refusals {
		retryTime := <-service.callTimes
		if delay := retryTime.Sub(refusalTime); delay < requestedRetryDelay {
			t.Errorf("the retry followed %v after %v, expected at least %v", code, delay, requestedRetryDelay)
		}
		refusalTime = retryTime
	}
}
