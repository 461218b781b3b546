package verify

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/gateway"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

const (
	// redialDelay returns a restarted gateway to use at once. gRPC's default grows to minutes.
	redialDelay = 50 * time.Millisecond
	// deadlineConfig gives each call a deadline, just before the workload would cancel it.
	deadlineConfig = `{"methodConfig": [{"name": [{}], "timeout": "0.45s"}]}`
)

// gatewayPool holds a connection to the gateway of each member of a local cluster.
// It is safe for concurrent use.
type gatewayPool struct {
	identity api.ClusterIdentity

	mutex       sync.Mutex
	connections []*grpc.ClientConn
}

// identityHeader names the cluster in each call, as docs/gateway.md requires of a caller. Without it, a node
// of another cluster would issue tokens whose transactions have no status in this one.
type identityHeader api.ClusterIdentity

func (h identityHeader) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{gateway.ClusterIdentityHeader: string(h)}, nil
}

func (identityHeader) RequireTransportSecurity() bool { return false }

// connectNodes replaces all connections, which fails the calls in progress.
func (p *gatewayPool) connectNodes(nodes []localcluster.Node) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.connections
	var connections []*grpc.ClientConn
	for _, node := range nodes {
		connection, err := grpc.NewClient(node.GatewayAddress, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultServiceConfig(deadlineConfig),
			grpc.WithPerRPCCredentials(identityHeader(p.identity)),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: redialDelay, MaxDelay: redialDelay}, MinConnectTimeout: requestTimeout}))
		if err != nil {
			return err
		}
		connections = append(connections, connection)
	}
	p.connections = connections
	for _, connection := range previous {
		connection.Close()
	}
	return nil
}

// selectGateway returns a random gateway, whether or not its node has a fault.
func (p *gatewayPool) selectGateway() gatewayapi.GatewayClient {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return gatewayapi.NewGatewayClient(p.connections[rand.IntN(len(p.connections))])
}

// close closes the connections.
func (p *gatewayPool) close() { _ = p.connectNodes(nil) } // Only a dial fails.
