package bootstrap

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	// sampleSize is the number of addresses that a search asks first. With all of them,
	// 1,000 waiting founders would open a million connections a second.
	sampleSize = 5
	// queryTimeout is how long a silent address delays a search.
	queryTimeout = 2 * time.Second
)

// member is a node with data.
type member struct {
	address string
	*api.BootstrapState
}

func (m member) getCluster() platform.NodeCluster {
	return platform.NodeCluster{Address: m.address, FoundingDigest: m.Record.FoundingDigest, Affiliation: m.Record.GetAffiliation()}
}

// noMemberError reports a search that found no node with data.
type noMemberError struct {
	clusterName string
	// failure is that of one address that did not answer, if any.
	failure error
}

func (e *noMemberError) Error() string {
	message := fmt.Sprintf("no node that its flags name answers as a member of cluster %q", e.clusterName)
	if e.failure != nil {
		message += fmt.Sprintf(" (%v)", e.failure)
	}
	return message
}

// listAddresses returns the other nodes that the flags name.
func (w *Waiter) listAddresses() []string {
	config := w.config.Node
	addresses := slices.Clone(config.JoinAddresses)
	for _, founder := range config.InitialNodes {
		if founder.Id != config.Node.Id && w.isFounder() {
			addresses = append(addresses, founder.Address)
		}
	}
	return slices.DeleteFunc(addresses, func(address string) bool { return address == config.Node.Address })
}

// searchCluster initializes the engine from a member at one of the flags' addresses.
func (w *Waiter) searchCluster(round int) error {
	addresses := w.listAddresses()
	var sample []string
	for index := range min(sampleSize, len(addresses)) {
		sample = append(sample, addresses[(int(w.config.Node.Node.Id)+round*sampleSize+index)%len(addresses)])
	}
	slices.Sort(sample)
	members, err := w.findMembers(sample)
	for _, found := range members {
		// The founding was interrupted before it reached this node.
		if w.holdsTicket(found.Record) {
			return w.createFoundingReplicas(found.Record)
		}
	}
	if err == nil && len(sample) < len(addresses) {
		members, err = w.findMembers(addresses)
	}
	if err != nil {
		return err
	}
	return w.joinCluster(members)
}

// findMembers returns at least one member, or an error.
func (w *Waiter) findMembers(addresses []string) (members []member, err error) {
	states := make([]*api.BootstrapState, len(addresses))
	errs := platform.RunTasks(w.ctx, queryTimeout, addresses, func(ctx context.Context, index int) (err error) {
		states[index], err = w.config.Call(ctx, addresses[index], &api.Bootstrap{})
		return err
	})
	for index, state := range states {
		if state.GetRecord() != nil {
			members = append(members, member{addresses[index], state})
		}
	}
	if len(members) == 0 {
		return nil, &noMemberError{w.config.ClusterName, cmp.Or(errs...)}
	}
	return members, nil
}

// joinCluster registers the node, and initializes the engine without replicas.
func (w *Waiter) joinCluster(members []member) error {
	// Around an upgrade, the members differ in whether they have an identity or a lineage.
	sponsor := slices.MaxFunc(members, func(a, b member) int {
		return cmp.Or(cmp.Compare(a.Record.Identity, b.Record.Identity), cmp.Compare(a.Record.Lineage, b.Record.Lineage))
	})
	var endpoints []string
	for _, other := range members {
		if err := cmp.Or(sponsor.getCluster().CheckSame(other.getCluster()), sponsor.Record.CheckNode(other.NodeId, other.Record.GetAffiliation())); err != nil {
			return fmt.Errorf("the nodes that its flags name disagree: %w", err)
		}
		endpoints = append(endpoints, other.address)
	}
	record, config := proto.CloneOf(sponsor.Record), w.config.Node
	if record.Identity == "" && record.Lineage == "" {
		record.Lineage = api.NewRandomID(w.platform.GetRandom)
	} else if err := config.GetFormats().CheckVersion(config.Node.Id, record.GetMinFormatVersion()); err != nil {
		return &api.JoinError{Cause: err}
	}
	var nodes []*api.NodeInfo
	// The timeout covers a failover of the metadata partition. The next search repeats the request.
	const joinTimeout = 15 * time.Second
	err := platform.RunTasks(w.ctx, joinTimeout, endpoints[:1], func(ctx context.Context, _ int) error {
		cluster, err := admin.Connect(ctx, client.Config{Endpoints: endpoints, TLS: w.config.GetTLS(), ClusterIdentity: record.GetClusterIdentity()})
		if err != nil {
			return err
		}
		defer cluster.Close()
		nodes, err = w.register(ctx, cluster, record)
		return err
	})[0]
	if err == nil {
		w.initializeEngine("joined the cluster without replicas", record, &peerpb.DirectoryUpdate{Nodes: nodes})
	}
	return err
}

// register returns the cluster's nodes. Flags that repeat the founding show that the
// node's ID is its own, so a founder may return at another address.
func (w *Waiter) register(ctx context.Context, cluster *admin.Admin, record *api.ClusterRecord) ([]*api.NodeInfo, error) {
	config := w.config.Node
	if w.isFounder() && w.getFoundingDigest() == record.FoundingDigest {
		nodes, err := cluster.ListNodes(ctx)
		if _, isListed := slices.BinarySearchFunc(nodes, config.Node, api.CompareNodes); isListed || err != nil {
			return nodes, err
		}
	}
	return cluster.Join(ctx, config.Node, config.GetFormats())
}
