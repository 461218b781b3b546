// Package gateway serves the gRPC API of package api/gateway with the Go client's
// detached transactions. It keeps no state between calls.
//
// The client has the node's role, so the gateway itself keeps its callers away from
// the metadata partition, readers from writes, and restricted certificates from others' keys
// and transactions. The caller authenticates connections. A Server is safe for concurrent use.
package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	healthapi "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/security"
)

const (
	// maxStreamsPerConnection bounds the calls that one connection has in progress.
	// Further calls queue in the caller.
	maxStreamsPerConnection = 1024
	// minPingInterval admits the keepalive pings of a caller that detects a silent
	// gateway quickly.
	minPingInterval = time.Second
)

// Config describes the node of a gateway.
type Config struct {
	// NodeID lets a caller match the gateway with the leader of a partition.
	NodeID uint64
	// GetClient returns the node's connection to the cluster.
	GetClient func(context.Context) (*client.Client, error)
	// GetRoute, if not nil, reads the node's directory. It is called only after GetClient has succeeded.
	GetRoute func(partitionID uint64) *api.Route
	// IsServing is what the health service reports. Calls are served regardless.
	IsServing func() bool
	// TLS is nil for plaintext.
	TLS *tls.Config
	// RecordDenial is required with TLS.
	RecordDenial func(caller *security.Caller, remoteAddress, method string, reason error)
}

// Server is a gRPC server with the gateway, health and reflection services.
type Server struct {
	grpc   *grpc.Server
	limits *limits
	// ctx is the parent of all connections, which close when it ends.
	ctx              context.Context
	closeConnections context.CancelFunc
	// stopStreams ends each feed, and each Batch stream once its running calls have been answered.
	stopStreams context.CancelFunc
}

// newUnaryInterceptor returns what surrounds each unary call, including those of a Batch stream.
func (c Config) newUnaryInterceptor() grpc.UnaryServerInterceptor {
	interceptor := chainInterceptors(convertUnaryError, meterResponse)
	if c.TLS != nil {
		return chainInterceptors(interceptor, c.authorizeUnaryCall)
	}
	return interceptor
}

func chainInterceptors(outer, inner grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		return outer(ctx, request, info, func(ctx context.Context, request any) (any, error) { return inner(ctx, request, info, handler) })
	}
}

func (c Config) listServerOptions() []grpc.ServerOption {
	options := []grpc.ServerOption{
		grpc.MaxRecvMsgSize(api.MaxRequestBytes + client.MaxTokenBytes),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minPingInterval, PermitWithoutStream: true}),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(api.MaxRequestBytes),
		grpc.ForceServerCodecV2(meteringCodec{encoding.GetCodecV2(proto.Name)}),
		grpc.StatsHandler(cancellationWatcher{}),
		grpc.UnaryInterceptor(c.newUnaryInterceptor()),
		grpc.ChainStreamInterceptor(convertStreamError, limitScans),
	}
	if c.TLS != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(c.TLS)), grpc.ChainStreamInterceptor(c.authorizeStream))
	}
	return options
}

// NewServer returns a server that is not yet listening.
func NewServer(config Config) *Server {
	server := grpc.NewServer(config.listServerOptions()...)
	accepting, stopStreams := context.WithCancel(context.Background())
	description := interceptRequests(gatewayapi.Gateway_ServiceDesc, meterRequest)
	server.RegisterService(description, newStreamService(accepting, config, description.Methods))
	healthapi.RegisterHealthServer(auxiliaryRegistrar{server, func(c *connection) *share { return c.healthRequests }}, &healthService{isServing: config.IsServing})
	reflection.Register(auxiliaryRegistrar{server, func(c *connection) *share { return c.reflectionRequests }})
	ctx, cancel := context.WithCancel(context.Background())
	return &Server{server, newLimits(), ctx, cancel, stopStreams}
}

// Serve accepts connections until Stop.
func (s *Server) Serve(listener net.Listener) error {
	return s.grpc.Serve(meteredListener{listener, s.limits, s.ctx})
}

// Stop refuses new calls, and cancels those that are still running after grace.
// That ends no transaction: the callers resend them to another gateway.
func (s *Server) Stop(grace time.Duration) {
	defer time.AfterFunc(grace, func() {
		// gRPC waits for the connections that are in their handshake, but does not close them.
		s.closeConnections()
		s.grpc.Stop()
	}).Stop()
	s.stopStreams()
	s.grpc.GracefulStop()
}
