// Package gateway serves the gRPC API of package api/gateway with the Go client's
// detached transactions. It keeps no state between calls.
//
// The client has the node's role, so the gateway itself keeps its callers away from
// the metadata partition. The caller authenticates connections. A Server is safe for
// concurrent use.
package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	healthapi "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
)

const (
	// maxStreamsPerConnection bounds the calls that one connection has in progress.
	// Further calls queue in the caller.
	maxStreamsPerConnection = 1024
	// minPingInterval admits the keepalive pings of a caller that detects a silent
	// gateway quickly.
	minPingInterval = time.Second
)

// Server is a gRPC server with the gateway, health and reflection services.
type Server struct {
	grpc   *grpc.Server
	health *health.Server
}

// NewServer returns a server that reports NOT_SERVING until SetServing. getClient
// returns the node's connection to the cluster. A nil tlsConfig selects plaintext.
func NewServer(getClient func(context.Context) (*client.Client, error), tlsConfig *tls.Config) *Server {
	options := []grpc.ServerOption{
		grpc.MaxRecvMsgSize(api.MaxRequestBytes + client.MaxTokenBytes),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minPingInterval, PermitWithoutStream: true}),
		grpc.UnaryInterceptor(convertUnaryError),
		grpc.StreamInterceptor(convertStreamError),
	}
	if tlsConfig != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(tlsConfig)))
	}
	s := &Server{grpc: grpc.NewServer(options...), health: health.NewServer()}
	gatewayapi.RegisterGatewayServer(s.grpc, &service{getClient: getClient})
	healthapi.RegisterHealthServer(s.grpc, s.health)
	reflection.Register(s.grpc)
	s.SetServing(false)
	return s
}

// Serve accepts connections until Stop.
func (s *Server) Serve(listener net.Listener) error { return s.grpc.Serve(listener) }

// SetServing sets what the health service reports. Calls are served regardless.
func (s *Server) SetServing(isServing bool) {
	status := healthapi.HealthCheckResponse_NOT_SERVING
	if isServing {
		status = healthapi.HealthCheckResponse_SERVING
	}
	s.health.SetServingStatus("", status)
	s.health.SetServingStatus(gatewayapi.Gateway_ServiceDesc.ServiceName, status)
}

// Stop refuses new calls, and cancels those that are still running after grace.
// That ends no transaction: the callers resend them to another gateway.
func (s *Server) Stop(grace time.Duration) {
	s.health.Shutdown()
	defer time.AfterFunc(grace, s.grpc.Stop).Stop()
	s.grpc.GracefulStop()
}
