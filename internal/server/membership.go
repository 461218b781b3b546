package server

import (
	"context"
	"crypto/tls"

	"github.com/handoffdb/handoffdb/internal/cluster/placement"
)

func (s *Server) getTLSConfig() *tls.Config {
	if s.credentials == nil {
		return nil
	}
	return s.credentials.GetConfig()
}

// runController restarts the controller after each reload of the certificates. Its
// new connections would otherwise fail once the previous ones expire, and it would
// take the nodes behind them for dead.
func (s *Server) runController() {
	for {
		ctx, cancel := context.WithCancel(context.Background())
		go func() {
			<-s.reloads
			cancel()
		}()
		placement.RunController(s.newSelfContext(ctx), placement.ControllerConfig{
			Settings: s.config.Placement, NodeID: s.config.Node.Node.Id, IsActive: s.node.IsMetadataLeader, Logger: s.logger,
			GetClientConfig: s.getSelfConfig, ReportConnection: func(err error) { s.controllerErr.Store(&err) },
		})
	}
}
