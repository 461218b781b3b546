package bench

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

func (h *Harness) connectClient(ctx context.Context, config client.Config) (*client.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	database, err := client.Connect(h.newClientContext(ctx), config)
	if err == nil {
		h.addCleanup(func(context.Context) error { return database.Close() })
	}
	return database, err
}

// rebuildPolicy states whether a client rebuilds lost transaction contexts,
// which would hide a failed handoff.
type rebuildPolicy bool

const (
	rebuildEnabled  rebuildPolicy = true
	rebuildDisabled rebuildPolicy = false
)

// connectMeasuredClient returns a client with its own connections and routes, whose counters are reported.
func (h *Harness) connectMeasuredClient(ctx context.Context, rebuild rebuildPolicy) (*client.Client, error) {
	config := h.config
	// Contexts bound the requests, and open transactions last as long as a run needs.
	config.DisableRebuild, config.TransactionTimeout = rebuild == rebuildDisabled, api.MaxTimeout
	database, err := h.connectClient(ctx, config)
	if err != nil {
		return nil, err
	}
	h.measuredClients = append(h.measuredClients, database)
	return database, nil
}

// connectColdStore returns a store whose clients have neither connections nor leaders cached.
func (h *Harness) connectColdStore(ctx context.Context, rebuild rebuildPolicy) (store, error) {
	clients := make([]*client.Client, h.clientCount)
	for index := range clients {
		var err error
		if clients[index], err = h.connectMeasuredClient(ctx, rebuild); err != nil {
			return store{}, fmt.Errorf("connect client %d of %d: %w", index+1, h.clientCount, err)
		}
	}
	return store{clients: clients}, nil
}

// connectStore returns the clients of one load. If there are several, they are preloaded, and all
// loads of the benchmark share them, so all calls must pass the same policy.
func (h *Harness) connectStore(ctx context.Context, rebuild rebuildPolicy) (_ store, err error) {
	if h.clientCount == 1 {
		return h.connectColdStore(ctx, rebuild)
	}
	if h.sharedStore.clients == nil {
		if h.sharedStore, err = h.connectColdStore(ctx, rebuild); err == nil {
			err = preloadClients(ctx, h.sharedStore.clients)
		}
	}
	return h.sharedStore, err
}

// maxPreloadCount bounds the clients that dial at once.
const maxPreloadCount = 32

func preloadClients(ctx context.Context, clients []*client.Client) error {
	var group errgroup.Group
	group.SetLimit(maxPreloadCount)
	for _, database := range clients {
		group.Go(func() error { return database.Preload(ctx) })
	}
	return group.Wait()
}

// runWorkload is workload.Run with the clients of a store from connectStore.
func (h *Harness) runWorkload(ctx context.Context, store workload.Store, stream *workload.Stream, options workload.RunOptions) {
	options.ClientCount, options.ClientInFlightLimit = h.clientCount, h.clientInFlightLimit
	workload.Run(ctx, store, stream, options)
}

// sumClientFigures returns the counters of the measured clients since their creation.
func (h *Harness) sumClientFigures() (figures ClientFigures) {
	for _, database := range h.measuredClients {
		counts := database.GetStatistics()
		figures.addClientFigures(ClientFigures{Aborts: counts.Aborts, Rebuilds: counts.Rebuilds, Redirects: counts.Redirects, Overloads: counts.Overloads})
	}
	return figures
}
