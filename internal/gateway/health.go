package gateway

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthapi "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// watchInterval is how far a Watch lags the node's state.
const watchInterval = 250 * time.Millisecond

// minQueryInterval bounds the load that the checks of many callers put on the node's event loops.
const minQueryInterval = 20 * time.Millisecond

// healthService asks the node on demand, so it costs nothing without callers.
type healthService struct {
	healthapi.UnimplementedHealthServer
	isServing func() bool

	mutex sync.Mutex
	// queryTime is when the call of isServing began that returned wasServing.
	queryTime  time.Time
	wasServing bool
}

// queryNode shares one call of isServing among all checks that have arrived before it.
func (h *healthService) queryNode() bool {
	arrivalTime := time.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.queryTime.After(arrivalTime) {
		time.Sleep(time.Until(h.queryTime.Add(minQueryInterval)))
		h.queryTime = time.Now()
		h.wasServing = h.isServing()
	}
	return h.wasServing
}

func (h *healthService) getStatus(service string) healthapi.HealthCheckResponse_ServingStatus {
	switch {
	case service != "" && service != gatewayapi.Gateway_ServiceDesc.ServiceName:
		return healthapi.HealthCheckResponse_SERVICE_UNKNOWN
	case h.queryNode():
		return healthapi.HealthCheckResponse_SERVING
	}
	return healthapi.HealthCheckResponse_NOT_SERVING
}

func (h *healthService) Check(_ context.Context, request *healthapi.HealthCheckRequest) (*healthapi.HealthCheckResponse, error) {
	current := h.getStatus(request.Service)
	if current == healthapi.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Errorf(codes.NotFound, "service %q is unknown", request.Service)
	}
	return &healthapi.HealthCheckResponse{Status: current}, nil
}

func (h *healthService) List(context.Context, *healthapi.HealthListRequest) (*healthapi.HealthListResponse, error) {
	current := &healthapi.HealthCheckResponse{Status: h.getStatus("")}
	return &healthapi.HealthListResponse{Statuses: map[string]*healthapi.HealthCheckResponse{"": current, gatewayapi.Gateway_ServiceDesc.ServiceName: current}}, nil
}

func (h *healthService) Watch(request *healthapi.HealthCheckRequest, stream grpc.ServerStreamingServer[healthapi.HealthCheckResponse]) error {
	for previous := healthapi.HealthCheckResponse_UNKNOWN; ; {
		if current := h.getStatus(request.Service); current != previous {
			if err := stream.Send(&healthapi.HealthCheckResponse{Status: current}); err != nil {
				return err
			}
			previous = current
		}
		if err := wait.Sleep(stream.Context(), watchInterval); err != nil {
			return err
		}
	}
}
