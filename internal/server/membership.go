package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/engine"
	"github.com/handoffdb/handoffdb/internal/placement"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/transport"
)

const (
	// joinTimeout allows for a failover of the metadata partition, and for many
	// nodes that join at once.
	joinTimeout = time.Minute
	// joinDialTimeout is how long a silent address delays a join.
	joinDialTimeout = 2 * time.Second
)

func (s *Server) getTLSConfig() *tls.Config {
	if s.credentials == nil {
		return nil
	}
	return s.credentials.GetConfig()
}

// joinIfEmpty registers a node that has JoinAddresses and no data.
func (s *Server) joinIfEmpty(store engine.Engine) error {
	isInitialized, err := storage.IsInitialized(store)
	if err != nil || isInitialized || len(s.config.JoinAddresses) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), joinTimeout)
	defer cancel()
	endpoints, err := s.listJoinEndpoints(ctx)
	if err != nil {
		return err
	}
	cluster, err := admin.Connect(ctx, client.Config{Endpoints: endpoints, TLS: s.getTLSConfig()})
	if err != nil {
		return err
	}
	defer cluster.Close()
	config := &s.config.Node
	config.IsJoining = true
	config.InitialNodes, err = cluster.Join(ctx, config.Node, config.GetFormats())
	return err
}

// listJoinEndpoints returns the JoinAddresses at which a node of this cluster answers.
func (s *Server) listJoinEndpoints(ctx context.Context) (endpoints []string, err error) {
	var failures []error
	for _, address := range s.config.JoinAddresses {
		dialContext, cancel := context.WithTimeout(ctx, joinDialTimeout)
		conn, err := transport.Dial(dialContext, address, transport.DialOptions{TLS: s.getTLSConfig(), ClusterID: s.config.ClusterID})
		cancel()
		if err != nil {
			failures = append(failures, err)
			continue
		}
		conn.Close()
		endpoints = append(endpoints, address)
	}
	if len(endpoints) == 0 {
		return nil, fmt.Errorf("no node of cluster %q answers: %w", s.config.ClusterID, errors.Join(failures...))
	}
	return endpoints, nil
}

func (s *Server) runController() {
	placement.RunController(context.Background(), placement.ControllerConfig{
		Settings: s.config.Placement, NodeID: s.config.Node.Node.Id, IsActive: s.node.IsMetadataLeader, Logger: s.logger,
		GetClientConfig: s.getSelfConfig,
	})
}
