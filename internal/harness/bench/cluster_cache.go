package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// cachedDataSetName names the accounts of every cached cluster.
const cachedDataSetName = "cached"

// CacheOptions lets runs start from copies of one loaded cluster.
type CacheOptions struct {
	// Directory holds one stopped cluster per size. If it is empty, nothing is cached.
	Directory    string
	AccountCount int
}

// prepareCachedCluster returns the directory of the stopped cluster for options, and
// loads that cluster first if it does not exist.
func prepareCachedCluster(ctx context.Context, options Options) (template string, err error) {
	size := options.Temporary
	template = filepath.Join(options.Cache.Directory,
		fmt.Sprintf("nodes-%d-partitions-%d-accounts-%d-tls-%t", size.NodeCount, size.PartitionCount, options.Cache.AccountCount, size.TLS))
	if _, err := os.Stat(template); !errors.Is(err, fs.ErrNotExist) {
		return template, err
	}
	if err := os.MkdirAll(options.Cache.Directory, 0o755); err != nil {
		return "", err
	}
	// Each run adds its own arguments to its copy.
	size.ServerArguments = nil
	loader, err := Open(ctx, Options{Temporary: size, Progress: options.Progress, parentDirectory: options.Cache.Directory})
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, loader.Close()) }()
	load := PaymentsOptions{AccountCount: options.Cache.AccountCount, DataSet: cachedDataSetName, Phases: []string{PhaseLoad}, Shard: workload.AllPartitions}
	if _, err := loader.preparePaymentsDataSet(ctx, cachedDataSetName, load); err != nil {
		return "", err
	}
	if err := loader.waitUntilCaughtUp(ctx); err != nil {
		return "", err
	}
	return template, loader.processes.SaveTemplate(template)
}

// spreadLeaders gives each partition to the replica with the fewest leaders so far.
// A copy elects its leaders at random, and balancing would act only during the run.
func (h *Harness) spreadLeaders(ctx context.Context) error {
	if err := h.waitForFullReplication(ctx); err != nil {
		return err
	}
	leaderCounts := map[uint64]int{}
	for _, target := range h.partitions {
		nodeID := slices.MinFunc(target.replicas, func(a, b uint64) int { return leaderCounts[a] - leaderCounts[b] })
		leaderCounts[nodeID]++
		if err := h.transferLeader(ctx, target, nodeID); err != nil {
			return err
		}
	}
	return nil
}
