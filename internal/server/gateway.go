package server

import (
	"context"
	"net"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/gateway"
)

// gatewayGracePeriod is how long a stopping node lets gateway calls finish.
const gatewayGracePeriod = time.Second

func (s *Server) listenGateway(address *net.TCPAddr) error {
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return err
	}
	config := gateway.Config{NodeID: s.config.Node.Node.Id, GetClient: s.gatewayClient.get, IsServing: s.isGatewayServing}
	config.GetRoute = func(partitionID uint64) *api.Route { return s.node.GetRoute(partitionID) }
	if s.credentials != nil {
		config.TLS, config.RecordDenial = s.newClientListenerConfig(), s.audit.RecordDenial
	}
	s.gateway = gateway.NewServer(config)
	go func() {
		if err := s.gateway.Serve(s.limits.connections.WrapListener(listener)); err != nil {
			s.logger.Error("gateway port closed", "error", err)
		}
	}()
	return nil
}

// isGatewayServing ignores the node's replicas, which the gateway does not need.
func (s *Server) isGatewayServing() bool {
	status, err := s.getStatus()
	if err != nil || status.Draining {
		return false
	}
	_, err = s.gatewayClient.get(context.Background())
	return err == nil
}
