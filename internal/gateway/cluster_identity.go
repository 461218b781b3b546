package gateway

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// ClusterIdentityHeader holds the identity of the cluster that a call is meant for.
const ClusterIdentityHeader = "handoffdb-cluster-identity"

// getClientOfCall returns the node's client, unless the call names another cluster. The
// code is then UNAVAILABLE, so that the caller turns to another gateway. A malformed identity
// gets it too, since INVALID_ARGUMENT would state that the transaction has aborted.
func (c Config) getClientOfCall(ctx context.Context) (*client.Client, error) {
	if _, err := parsePriorityHeader(ctx); err != nil {
		return nil, err
	}
	database, err := c.GetClient(ctx)
	if err != nil {
		return nil, err
	}
	for _, text := range metadata.ValueFromIncomingContext(ctx, ClusterIdentityHeader) {
		actual := database.GetClusterIdentity()
		if actual != "" && text == string(actual) {
			continue
		}
		expected, err := api.ParseClusterIdentity(text)
		if err != nil {
			return nil, status.Errorf(codes.Unavailable, "header %s: %v", ClusterIdentityHeader, err)
		}
		return nil, status.Errorf(codes.Unavailable, "the gateway belongs to another cluster: it has identity %q, expected %q", actual, expected)
	}
	return database, nil
}
