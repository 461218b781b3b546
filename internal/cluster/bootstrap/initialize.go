package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/router"
	"github.com/handoffdb/handoffdb/internal/transport"
)

const (
	// observationTime is how long a founder must have answered before the absence of
	// dials by members means anything.
	observationTime = time.Second
	retryInterval   = 20 * time.Millisecond
	// startTimeout is how long a founder may take to create its replicas, of which it can have tens of thousands.
	startTimeout = 2 * time.Minute
)

// ErrInitialized reports that a founder has data.
var ErrInitialized = errors.New("the cluster is already initialized")

// InitOptions are the parameters of Initialize.
type InitOptions struct {
	// Endpoints are some of the founders, whose flags list the others.
	Endpoints []string
	Call      Call
	// ResponseTimeout is how long each step waits for a founder that is unreachable.
	ResponseTimeout time.Duration
	// IgnoreExistingCluster proceeds although a member of a cluster with the same name dials a founder.
	IgnoreExistingCluster bool
	// Policy may be nil for the default. Its generation is ignored.
	Policy *api.ClusterPolicy
}

// Founding describes a new cluster.
type Founding struct {
	Name     string
	Record   *api.ClusterRecord
	Founders []*api.NodeInfo
}

// Initialize founds a cluster, if all its founders are reachable, empty and agree. It
// returns once they accept clients.
//
// The founding takes effect in one step, when the founder with the lowest ID stores the
// record, so at most one of several concurrent calls succeeds. A call that ends before
// that step leaves only tickets, and can be repeated. After it, the other founders fetch
// the record by themselves.
func Initialize(ctx context.Context, options InitOptions) (*Founding, error) {
	addresses, founders, err := options.findFounders(ctx)
	if err != nil {
		return nil, err
	}
	if err := options.Policy.CheckNodes(founders); err != nil {
		return nil, err
	}
	states, err := options.collectTickets(ctx, addresses, founders)
	if err != nil {
		return nil, err
	}
	record := newRecord(states, api.NewRandomID(platform.FromContext(ctx).GetRandom))
	if format.IsActive(format.ClusterPolicy, record.FoundingFormatVersion) {
		record.FoundingPolicy = &api.ClusterPolicy{Generation: 1, ReplicaCount: options.Policy.GetReplicaCount(), LeaderRegions: options.Policy.GetLeaderRegions()}
	} else if options.Policy.GetVoterCount() != api.ReplicaCount || len(options.Policy.GetLeaderRegions()) > 0 {
		return nil, fmt.Errorf("a policy of %s needs format version %d, but a founder supports only version %d",
			options.Policy.Describe(), format.ClusterPolicy, record.FoundingFormatVersion)
	}
	if err := options.sendRecord(ctx, addresses[:1], record); errors.Is(err, ErrInitialized) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("the founding may not have begun; run the command again: %w", err)
	}
	if err := options.sendRecord(ctx, addresses[1:], record); err != nil {
		return nil, fmt.Errorf("the cluster is founded with %v, and the remaining founders follow once they reach node %d: %w", record.GetAffiliation(), founders[0].Id, err)
	}
	// A founder answers nobody between storing the record and serving.
	options.ResponseTimeout += startTimeout
	if err := options.sendRecord(ctx, addresses, record); err != nil {
		return nil, fmt.Errorf("the cluster is founded with %v, but not all founders serve yet: %w", record.GetAffiliation(), err)
	}
	return &Founding{states[0].ClusterName, record, founders}, nil
}

// findFounders returns the founders in ID order, and the addresses at which to call them.
func (o InitOptions) findFounders(ctx context.Context) (addresses []string, founders []*api.NodeInfo, err error) {
	if len(o.Endpoints) == 0 {
		return nil, nil, errors.New("no endpoints are configured")
	}
	states, err := o.prepareFounders(ctx, o.Endpoints)
	if err != nil {
		return nil, nil, err
	}
	founders = slices.SortedFunc(slices.Values(states[0].Founders), api.CompareNodes)
	for _, founder := range founders {
		address := founder.Address
		if index := slices.IndexFunc(states, func(state *api.BootstrapState) bool { return state.NodeId == founder.Id }); index >= 0 {
			address = o.Endpoints[index]
		}
		addresses = append(addresses, address)
	}
	return addresses, founders, nil
}

// collectTickets asks every founder twice. Equal answers show that at one instant in
// between, all had these tickets and none had data.
func (o InitOptions) collectTickets(ctx context.Context, addresses []string, founders []*api.NodeInfo) ([]*api.BootstrapState, error) {
	earlier, err := o.prepareFounders(ctx, addresses)
	if err != nil {
		return nil, err
	}
	var delay time.Duration
	for index, state := range earlier {
		if state.NodeId != founders[index].Id {
			return nil, fmt.Errorf("the node at %s has ID %d, expected founder %d", addresses[index], state.NodeId, founders[index].Id)
		}
		if !o.IgnoreExistingCluster {
			delay = max(delay, observationTime-time.Duration(state.UptimeMs)*time.Millisecond)
		}
	}
	if err := platform.FromContext(ctx).Sleep(ctx, delay); err != nil {
		return nil, err
	}
	states, err := o.prepareFounders(ctx, addresses)
	for index, state := range states {
		switch {
		case state.Ticket != earlier[index].Ticket:
			return nil, fmt.Errorf("the data directory at %s was replaced during the command; run it again", addresses[index])
		case state.DialingMember != "" && !o.IgnoreExistingCluster:
			return nil, fmt.Errorf("founder %d is empty, but %s dials it. If that cluster's data is needed, mount the founder's data volume or restart it with --join. "+
				"To found a new cluster nevertheless, pass --ignore-existing-cluster", state.NodeId, state.DialingMember)
		}
	}
	return states, err
}

// prepareFounders fails unless all nodes at addresses are empty founders of one cluster.
func (o InitOptions) prepareFounders(ctx context.Context, addresses []string) ([]*api.BootstrapState, error) {
	states, err := o.callNodes(ctx, addresses, &api.Bootstrap{Prepare: true})
	for index, state := range states {
		if state.GetRecord() != nil {
			return nil, newInitializedError(addresses[index], state)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("every founder must answer: %w", err)
	}
	for index, state := range states {
		switch first := states[0]; {
		case len(state.Founders) == 0:
			return nil, fmt.Errorf("node %d at %s is no founder, since it runs with --join", state.NodeId, addresses[index])
		case state.ClusterName != first.ClusterName:
			return nil, fmt.Errorf("the nodes at %s and %s have different --cluster-id, %q and %q", addresses[0], addresses[index], first.ClusterName, state.ClusterName)
		case state.FoundingDigest != first.FoundingDigest:
			return nil, fmt.Errorf("the nodes at %s and %s have different --initial-nodes or split keys", addresses[0], addresses[index])
		}
	}
	return states, nil
}

func newInitializedError(address string, state *api.BootstrapState) error {
	return fmt.Errorf("%w: node %d at %s belongs to a cluster with %v", ErrInitialized, state.NodeId, address, state.Record.GetAffiliation())
}

// newRecord selects the highest format version that all founders support.
func newRecord(states []*api.BootstrapState, randomID string) *api.ClusterRecord {
	record := &api.ClusterRecord{FoundingDigest: states[0].FoundingDigest, FoundingFormatVersion: states[0].MaxFormatVersion}
	for _, state := range states {
		record.FounderTickets = append(record.FounderTickets, state.Ticket)
		record.FoundingFormatVersion = min(record.FoundingFormatVersion, state.MaxFormatVersion)
	}
	if format.IsActive(format.ClusterIdentity, record.FoundingFormatVersion) {
		record.Identity = randomID
	} else {
		record.Lineage = randomID
	}
	return record
}

// sendRecord succeeds once the nodes at addresses have stored record.
func (o InitOptions) sendRecord(ctx context.Context, addresses []string, record *api.ClusterRecord) error {
	states, err := o.callNodes(ctx, addresses, &api.Bootstrap{Founding: record})
	if err != nil {
		return err
	}
	for index, state := range states {
		if state.Record == nil {
			return fmt.Errorf("the data directory at %s was replaced during the command", addresses[index])
		} else if state.Record.GetAffiliation() != record.GetAffiliation() {
			return newInitializedError(addresses[index], state)
		}
	}
	return nil
}

// callNodes repeats request until each node has answered or refused it.
func (o InitOptions) callNodes(ctx context.Context, addresses []string, request *api.Bootstrap) ([]*api.BootstrapState, error) {
	states := make([]*api.BootstrapState, len(addresses))
	errs := platform.RunTasks(ctx, o.ResponseTimeout, addresses, func(ctx context.Context, index int) (failure error) {
		for {
			state, err := o.Call(ctx, addresses[index], request)
			if states[index] = state; err == nil {
				return nil
			}
			if failure == nil || ctx.Err() == nil {
				failure = fmt.Errorf("node at %s: %w", addresses[index], err)
			}
			isRefused := errors.As(err, new(*transport.RefusedError)) || errors.As(err, new(*router.ResponseError))
			if isRefused || platform.FromContext(ctx).Sleep(ctx, retryInterval) != nil {
				return failure
			}
		}
	})
	return states, errors.Join(errs...)
}
