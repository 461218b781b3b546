package server

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/handoffdb/handoffdb/internal/security"
)

// acceptedConn is a connection to any of the node's ports.
type acceptedConn interface {
	net.Conn
	// GetContext returns a context that ends when the connection is closed.
	GetContext() context.Context
}

func (s *Server) loadCredentials() error {
	if s.config.CertificateDirectory == "" {
		return nil
	}
	host, _, err := net.SplitHostPort(s.config.Node.Node.Address)
	if err != nil {
		return err
	}
	if s.credentials, err = security.LoadNodeCredentials(s.config.CertificateDirectory, host); err != nil {
		return err
	}
	s.acceptor.TLS, s.acceptor.Authorize = s.credentials.NewListenerConfig(nil), s.authorizeConnection
	go s.credentials.EndExpiredConnections()
	s.logCredentials("loaded certificates")
	return nil
}

// reloadCredentials reads the certificate directory again, and logs the result.
func (s *Server) reloadCredentials() {
	if s.credentials == nil {
		s.logger.Warn("nothing to reload: the node runs without TLS")
		return
	}
	previous := s.credentials.GetConfig().Certificates[0].Leaf
	if err := s.credentials.Reload(); err != nil {
		s.logger.Error("reload failed; the previous certificates stay in use", "error", err)
		return
	}
	if s.isReady.Load() && !previous.Equal(s.credentials.GetConfig().Certificates[0].Leaf) {
		s.network.RenewConnections()
	}
	s.gatewayClient.retire()
	s.consoleAdmin.retire()
	s.gate.metadata.retire()
	select {
	case s.reloads <- struct{}{}:
	default:
	}
	s.logCredentials("reloaded certificates")
}

func (s *Server) logCredentials(message string) {
	s.logger.Info(message, "expiry", s.credentials.GetExpiry(), "revoked_count", s.credentials.GetRevokedCount())
}

// newClientListenerConfig is the configuration of the gateway and HTTP ports, whose listeners return
// an acceptedConn. It admits the certificates that the node's own port admits as clients.
func (s *Server) newClientListenerConfig() *tls.Config {
	return s.credentials.NewListenerConfig(func(conn net.Conn, state *tls.ConnectionState) error {
		if err := s.authorizeConnection(state, false); err != nil {
			s.audit.RecordDenial(security.GetCaller(state), conn.RemoteAddr().String(), connectionRequest, err)
			return err
		}
		return s.watchConnection(conn.(acceptedConn), state)
	})
}

// watchConnection closes conn once its certificate is no longer valid. state is nil without TLS.
func (s *Server) watchConnection(conn acceptedConn, state *tls.ConnectionState) error {
	if state == nil {
		return nil
	}
	return s.credentials.WatchConnection(conn.GetContext(), state, func(cause error) {
		conn.Close()
		s.audit.RecordDenial(security.GetCaller(state), conn.RemoteAddr().String(), connectionRequest, cause)
		s.warn("closed connection", "remote", conn.RemoteAddr(), "error", cause)
	})
}
