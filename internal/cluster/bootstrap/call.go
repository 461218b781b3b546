// Package bootstrap gives a node without data its first state.
//
// An empty disk cannot tell a first start from a lost volume, so a node never founds a
// cluster by itself. It runs a Waiter, which ends in one of two ways: Initialize founds a
// new cluster with it, or it finds a member of an existing one and joins without replicas.
//
// Initialize collects a random, durable ticket from each empty founder, and sends them a record
// with all tickets and a new identity. The founding takes effect when the founder with the lowest
// ID stores it; the others fetch it if the command ends early.
//
// A data directory of format version 1 has a random lineage instead of an identity. The controller
// commits a new identity together with the members' lineages, and only a directory with one of
// those adopts it.
//
// Invariant: founding replicas are created only on a disk whose ticket is in the cluster's
// record. Tickets are collected before any founder has data and are lost with the disk,
// so a node that was wiped later never appears to hold the empty state of a partition.
//
// All blocking goes through the platform of the context, so the simulator runs this code.
package bootstrap

import (
	"context"
	"crypto/tls"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/router"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// Call sends request to the node at address, whichever cluster it belongs to.
type Call func(ctx context.Context, address string, request *api.Bootstrap) (*api.BootstrapState, error)

// NewCall returns a Call that dials for each request. Unless clusterName is empty, a node
// with another name refuses it. tlsConfig may be nil.
func NewCall(tlsConfig *tls.Config, clusterName string) Call {
	return func(ctx context.Context, address string, request *api.Bootstrap) (*api.BootstrapState, error) {
		conn, err := transport.Dial(ctx, address, transport.DialOptions{TLS: tlsConfig, ClusterID: clusterName, AcceptsWaiting: true})
		if err != nil {
			return nil, err
		}
		defer conn.Close()
		// Only a node of format version 1 has data and no affiliation. It lacks the request.
		if conn.GetRemote().FoundingDigest != "" && conn.GetAffiliation() == (api.Affiliation{}) {
			return nil, transport.NewUnsupportedNodeError(conn.GetRemote().NodeID)
		}
		response, err := conn.Exchange(ctx, &api.Request{Body: &api.Request_Bootstrap{Bootstrap: request}})
		if failure := response.GetError(); failure != nil {
			return nil, &router.ResponseError{Code: failure.Code, Message: failure.Message}
		}
		if version := response.GetBootstrapState().GetMaxFormatVersion(); version != 0 && version < format.MinVersion {
			return nil, transport.NewUnsupportedNodeError(conn.GetRemote().NodeID)
		}
		return response.GetBootstrapState(), err
	}
}
