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
	"github.com/handoffdb/handoffdb/internal/node"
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

// establishMembership makes a node without data found or join a cluster. It
// returns the founding digest, which flags no longer change once there is data.
func (s *Server) establishMembership(store engine.Engine) (foundingDigest string, err error) {
	switch isInitialized, err := storage.IsInitialized(store); {
	case err != nil:
		return "", err
	case isInitialized:
		return s.directory.LoadFoundingDigest()
	}
	if len(s.config.Node.JoinAddresses) == 0 {
		foundingDigest = node.ComputeFoundingDigest(s.config.Node.InitialNodes, s.config.Node.SplitKeys)
	} else if foundingDigest, err = s.joinCluster(); err != nil {
		return "", fmt.Errorf("join: %w", err)
	}
	return foundingDigest, s.directory.SaveFoundingDigest(foundingDigest)
}

// joinCluster registers the node with the cluster at JoinAddresses.
func (s *Server) joinCluster() (foundingDigest string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), joinTimeout)
	defer cancel()
	endpoints, foundingDigest, err := s.probeJoinAddresses(ctx)
	if err != nil {
		return "", err
	}
	cluster, err := admin.Connect(ctx, client.Config{Endpoints: endpoints, TLS: s.getTLSConfig()})
	if err != nil {
		return "", err
	}
	defer cluster.Close()
	config := &s.config.Node
	config.IsJoining = true
	config.InitialNodes, err = cluster.Join(ctx, config.Node, config.GetFormats())
	return foundingDigest, err
}

// probeJoinAddresses returns the JoinAddresses at which a node of this cluster
// answers, and the founding digest of those nodes.
func (s *Server) probeJoinAddresses(ctx context.Context) (endpoints []string, foundingDigest string, err error) {
	var failures []error
	for _, address := range s.config.Node.JoinAddresses {
		dialContext, cancel := context.WithTimeout(ctx, joinDialTimeout)
		conn, err := transport.Dial(dialContext, address, transport.DialOptions{TLS: s.getTLSConfig(), ClusterID: s.config.ClusterID})
		cancel()
		if err != nil {
			failures = append(failures, err)
			continue
		}
		conn.Close()
		if len(endpoints) > 0 && conn.GetRemote().FoundingDigest != foundingDigest {
			return nil, "", fmt.Errorf("the nodes at %s and %s were founded with different --initial-nodes or split keys", endpoints[0], address)
		}
		endpoints, foundingDigest = append(endpoints, address), conn.GetRemote().FoundingDigest
	}
	if len(endpoints) == 0 {
		return nil, "", fmt.Errorf("no node of cluster %q answers: %w", s.config.ClusterID, errors.Join(failures...))
	}
	return endpoints, foundingDigest, nil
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
		placement.RunController(ctx, placement.ControllerConfig{
			Settings: s.config.Placement, NodeID: s.config.Node.Node.Id, IsActive: s.node.IsMetadataLeader, Logger: s.logger,
			GetClientConfig: s.getSelfConfig,
		})
	}
}
