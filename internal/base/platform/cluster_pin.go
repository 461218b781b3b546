package platform

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// endpointGracePeriod is how long silent endpoints delay a client that has reached another.
const endpointGracePeriod = 100 * time.Millisecond

// ErrOtherCluster reports a node that is not of the client's cluster.
var ErrOtherCluster = errors.New("belongs to another cluster")

// NodeCluster is what the node at Address states about its cluster.
type NodeCluster struct {
	Address, Name, FoundingDigest string
	Affiliation                   api.Affiliation
}

// CheckSame returns an error that wraps ErrOtherCluster unless both nodes may be of one
// cluster. During an upgrade, only some of its nodes have the identity.
func (c NodeCluster) CheckSame(other NodeCluster) error {
	a, b := c.Affiliation, other.Affiliation
	isUpgrading := a.Identity == "" && b.IsUpgraded() || b.Identity == "" && a.IsUpgraded()
	switch {
	case c.Name != other.Name:
		return fmt.Errorf("node at %s %w than the node at %s: it has the name %q, expected %q", other.Address, ErrOtherCluster, c.Address, other.Name, c.Name)
	case a.Identity != b.Identity && !isUpgrading:
		return fmt.Errorf("node at %s %w than the node at %s: it has %v, expected %v", other.Address, ErrOtherCluster, c.Address, b, a)
	case c.FoundingDigest != other.FoundingDigest:
		return fmt.Errorf("node at %s %w than the node at %s: it was founded with different --initial-nodes or split keys", other.Address, ErrOtherCluster, c.Address)
	}
	return nil
}

// ClusterPin limits a client to the nodes of one cluster: the one whose identity it was
// given, or else the first that answers. It is safe for concurrent use.
type ClusterPin struct {
	expected api.ClusterIdentity
	// mutex serializes the changes of pinned.
	mutex  sync.Mutex
	pinned atomic.Pointer[NodeCluster]
}

// NewClusterPin returns a pin for expected, which may be empty.
func NewClusterPin(expected api.ClusterIdentity) *ClusterPin { return &ClusterPin{expected: expected} }

// GetIdentity returns the pinned identity. It changes at most once, from the empty one.
func (p *ClusterPin) GetIdentity() api.ClusterIdentity {
	if pinned := p.pinned.Load(); pinned != nil {
		return pinned.Affiliation.Identity
	}
	return p.expected
}

// Admit returns an error if the client must not use node. isUpgrade reports that the
// cluster has gained an identity, so that nodes admitted without it must be checked again.
func (p *ClusterPin) Admit(node NodeCluster) (isUpgrade bool, err error) {
	if p.expected != "" && node.Affiliation.Identity != p.expected {
		return false, fmt.Errorf("node at %s %w: it has %v, expected identity %q", node.Address, ErrOtherCluster, node.Affiliation, p.expected)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pinned := p.pinned.Load()
	if pinned == nil {
		p.pinned.Store(&node)
		return false, nil
	}
	if err := pinned.CheckSame(node); err != nil || pinned.Affiliation.Identity == node.Affiliation.Identity {
		return false, err
	}
	if node.Affiliation.Identity == "" {
		return false, fmt.Errorf("node at %s has not adopted the cluster's %v", node.Address, pinned.Affiliation)
	}
	p.pinned.Store(&node)
	return true, nil
}

// PinCluster dials all endpoints unless expected is set. A client that used only the
// first to answer would reach a stray cluster among them at random.
func (n *network) PinCluster(ctx context.Context, endpoints []string, expected api.ClusterIdentity) (*ClusterPin, error) {
	if n.pin = NewClusterPin(expected); expected != "" || len(endpoints) == 1 {
		return n.pin, nil
	}
	results := make(chan error, len(endpoints))
	for _, address := range endpoints {
		c := n.getConnection(connectionKey{address: address})
		go func() {
			<-c.dialEnded
			results <- c.dialErr
		}()
	}
	var gracePeriodEnd <-chan time.Time
	for range endpoints {
		select {
		case err := <-results:
			if errors.Is(err, ErrOtherCluster) {
				return nil, fmt.Errorf("the endpoints disagree; remove the wrong one, or give the expected cluster identity: %w", err)
			}
			if err == nil && gracePeriodEnd == nil {
				gracePeriodEnd = time.After(endpointGracePeriod)
			}
		case <-gracePeriodEnd:
			return n.pin, nil
		case <-ctx.Done():
			return n.pin, nil
		}
	}
	return n.pin, nil
}

// closeConnectionsWithoutIdentity makes the next request to each such node dial again.
func (n *network) closeConnectionsWithoutIdentity() {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for _, c := range n.connections {
		if c.lacksIdentity.Load() {
			go c.close()
		}
	}
}
