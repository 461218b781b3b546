// Package verify runs the workload of package history on real processes, injects
// faults, and checks the recorded history.
//
// The seed determines the key count, the faults and each worker's choices. Their
// interleaving depends on timing, so a run does not replay exactly.
package verify

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/harness/history"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// recoveryTimeout bounds each wait for a cluster without faults. It allows for
	// snapshots of all partitions on a busy machine.
	recoveryTimeout = time.Minute
	// requestTimeout bounds an administrative request, which a fault may block.
	requestTimeout = 2 * time.Second
	pollInterval   = 20 * time.Millisecond
	// maxWorkerCount keeps the workload's few keys from being locked all the time.
	maxWorkerCount = 256
	historyFile    = "history.jsonl"
)

// Options are the parameters of Run.
type Options struct {
	Seed        uint64
	Duration    time.Duration
	WorkerCount int
	// Cluster names a running cluster, which receives only the workload and planned
	// switches. If it is nil, Run starts a local cluster and injects faults.
	Cluster *client.Config
	// Binary and ServerArguments apply to the local cluster. Binary defaults to the
	// running executable.
	Binary          string
	ServerArguments []string
	// FaultNames, if not empty, selects the faults that are scheduled on the local cluster.
	// Others may still overlap them.
	FaultNames []string
	// ShouldKeep keeps the history and the logs even after a successful run.
	ShouldKeep bool
	// HasFeed also checks that a feed of all keys reproduces the rows.
	HasFeed bool
	// Logger receives one line per fault.
	Logger *slog.Logger
}

// Result describes a run.
type Result struct {
	Verified        bool    `json:"verified"`
	Seed            uint64  `json:"seed"`
	DurationSeconds float64 `json:"duration_seconds"`
	history.Report
	SwitchCount  int            `json:"switch_count"`
	RebuildCount uint64         `json:"rebuilds"`
	FaultCounts  map[string]int `json:"faults"`
	// FeedTransactionCount is set with Options.HasFeed.
	FeedTransactionCount int `json:"feed_transactions,omitempty"`
	// Error is a failure other than a violation, such as a node's exit.
	Error string `json:"error,omitempty"`
	// Directory holds the history and the nodes' logs and data, if they were kept.
	Directory string `json:"directory,omitempty"`
}

// run is the state of one call of Run.
type run struct {
	Options
	result    Result
	directory string
	admin     *admin.Admin
	// gateways is nil for a running cluster.
	gateways *gatewayPool
	// workload is nil until the cluster is reachable.
	workload *history.Workload
}

// Run returns an error only if it could not begin. Any later failure is in the Result.
func Run(ctx context.Context, options Options) (Result, error) {
	if options.Duration <= 0 {
		return Result{}, fmt.Errorf("duration is %v, expected more than 0", options.Duration)
	}
	if options.WorkerCount < 1 || options.WorkerCount > maxWorkerCount {
		return Result{}, fmt.Errorf("worker count is %d, expected 1 to %d", options.WorkerCount, maxWorkerCount)
	}
	for _, name := range options.FaultNames {
		if !slices.Contains(ListFaultNames(), name) {
			return Result{}, fmt.Errorf("fault is %q, expected one of %s", name, strings.Join(ListFaultNames(), ", "))
		}
	}
	directory, err := os.MkdirTemp("", "handoffdb-verify-")
	if err != nil {
		return Result{}, err
	}
	r := &run{Options: options, directory: directory}
	r.result = Result{Seed: options.Seed, DurationSeconds: options.Duration.Seconds(), FaultCounts: map[string]int{}}
	config := history.DefaultConfig()
	config.Seed, config.WorkerCount = options.Seed, options.WorkerCount
	if options.Cluster == nil {
		err = r.verifyLocalCluster(ctx, config)
	} else {
		err = r.verifyRunningCluster(ctx, config)
	}
	if r.workload == nil {
		return Result{}, errors.Join(err, os.RemoveAll(directory))
	}
	r.result.Verified = err == nil && len(r.result.Violations) == 0
	if r.result.Verified && !options.ShouldKeep {
		return r.result, os.RemoveAll(directory)
	}
	r.result.Directory = directory
	if err = errors.Join(err, r.workload.GetHistory().Save(filepath.Join(directory, historyFile))); err != nil {
		r.result.Error = err.Error()
	}
	return r.result, nil
}

// verifyRunningCluster puts fresh keys at the start of a few partitions, and
// deletes them after a successful run. The partitions are adjacent, because the
// workload's snapshots pin all those between its first and its last key.
func (r *run) verifyRunningCluster(ctx context.Context, config history.Config) (err error) {
	const maxPrefixCount = 4
	connectContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if r.admin, err = admin.Connect(connectContext, *r.Cluster); err != nil {
		return err
	}
	defer r.admin.Close()
	routes, err := r.admin.ListPartitions(connectContext)
	if err != nil {
		return err
	}
	// A failed switch is no error, so this is the only check of the admin role.
	if _, err := r.admin.ListTransactions(connectContext, 1); err != nil {
		return err
	}
	suffix := "\x00verify-" + rand.Text()[:8] + "/"
	config.Prefixes = make([]string, min(len(routes), maxPrefixCount))
	routes = routes[r.Seed%uint64(len(routes)-len(config.Prefixes)+1):]
	for index := range config.Prefixes {
		config.Prefixes[index] = string(routes[index].Partition.Start) + suffix
	}
	err = r.runWorkload(ctx, config, *r.Cluster, func(faults context.Context) error {
		<-faults.Done()
		return nil
	})
	if err != nil || len(r.result.Violations) > 0 {
		return err
	}
	return deleteKeys(ctx, *r.Cluster, config.Prefixes)
}

func deleteKeys(ctx context.Context, config client.Config, prefixes []string) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	store, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer store.Close()
	return store.Run(ctx, func(txn *client.Txn) error {
		for _, prefix := range prefixes {
			for row, err := range txn.Scan(ctx, []byte(prefix), []byte(prefix+"\xff")) {
				if err == nil {
					err = txn.Delete(ctx, row.Key)
				}
				if err != nil {
					return fmt.Errorf("delete the keys with prefix %q: %w", prefix, err)
				}
			}
		}
		return nil
	})
}

// waitUntil repeats check until it succeeds, for at most recoveryTimeout.
func waitUntil(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout, fmt.Errorf("after %v without faults", recoveryTimeout))
	defer cancel()
	return wait.Until(ctx, pollInterval, check)
}
