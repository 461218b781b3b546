package gateway

import (
	"context"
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

// healthService asks the node on demand, so it costs nothing without callers.
type healthService struct {
	healthapi.UnimplementedHealthServer
	isServing func() bool
}

func (h *healthService) getStatus(service string) healthapi.HealthCheckResponse_ServingStatus {
	switch {
	case service != "" && service != gatewayapi.Gateway_ServiceDesc.ServiceName:
		return healthapi.HealthCheckResponse_SERVICE_UNKNOWN
	case h.isServing():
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
