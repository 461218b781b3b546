package server

import (
	"context"
	"crypto/tls"
	"log"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/internal/admin/console"
	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/server/exporter"
)

const (
	// These timeouts free the sockets of silent clients.
	httpHeaderTimeout = 10 * time.Second
	httpIdleTimeout   = 2 * time.Minute
)

// newHTTPHandler returns the routes of the HTTP port. They are served from before
// the node exists, so one that uses it must check isReady.
func (s *Server) newHTTPHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", s.serveHealth)
	mux.HandleFunc("GET /readyz", s.serveReadiness)
	mux.Handle("GET /metrics", exporter.NewHandler(s.getExporterState))
	console.Register(mux, s.config.ClusterID, func(ctx context.Context) (console.Cluster, error) { return s.consoleAdmin.get(ctx) })

	adminMux := http.NewServeMux()
	adminMux.HandleFunc("/debug/pprof/", pprof.Index)
	adminMux.HandleFunc("/debug/pprof/cmdline", pprof.Cmdline)
	adminMux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	adminMux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	adminMux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	mux.Handle("/debug/", s.requireRole(s.auditHTTPRequests(adminMux), security.RoleAdmin))
	return s.requireRole(mux, security.RoleAdmin, security.RoleReader)
}

func (s *Server) listenHTTP(address *net.TCPAddr) error {
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return err
	}
	listener = s.limits.connections.WrapListener(listener)
	if s.credentials != nil {
		listener = tls.NewListener(listener, s.newClientListenerConfig())
	}
	server := &http.Server{
		Handler:           s.newHTTPHandler(),
		ReadHeaderTimeout: httpHeaderTimeout,
		IdleTimeout:       httpIdleTimeout,
		ErrorLog:          log.New(warningWriter{s}, "", 0),
	}
	go func() { s.logger.Error("HTTP port closed", "error", server.Serve(listener)) }()
	return nil
}

// warningWriter logs each write as a rate-limited warning.
type warningWriter struct{ server *Server }

func (w warningWriter) Write(line []byte) (int, error) {
	w.server.warn(strings.TrimSpace(string(line)))
	return len(line), nil
}
