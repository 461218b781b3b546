package main

import (
	"context"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	replicaCount = 3
	// partitionCount is the number of key ranges of the workload. A system without
	// partitions stores them all in one replica group.
	partitionCount = localcluster.DefaultPartitionCount
	// eventPartition is the partition whose leader is switched and killed.
	eventPartition = 0

	// waitTimeout bounds a start, a restart or an election.
	waitTimeout = time.Minute
	// pollInterval serves waits that are not measured.
	pollInterval = 100 * time.Millisecond
)

// system is a running database with a connected client.
type system interface {
	workload.Store
	// listPIDs returns the server processes, without their children.
	listPIDs() []int
	// Close disconnects, and stops the servers that the host did not start.
	Close() error
}

// replicatedSystem is a system that elects its leaders. All methods refer to the
// replica group of eventPartition.
type replicatedSystem interface {
	// switchLeader returns once another replica leads.
	switchLeader(ctx context.Context) error
	// killLeader sends SIGKILL to the leader's process.
	killLeader(ctx context.Context) (restart func() error, err error)
	// checkReplicas returns nil if every replica votes and has caught up. No
	// payment is in flight.
	checkReplicas(ctx context.Context) error
}

// interactiveSystem is a system whose servers hold open transactions.
type interactiveSystem interface {
	// openPayment leaves the payment's locks and writes on the servers.
	openPayment(ctx context.Context, request workload.Request) (commitFunc, error)
}

// commitFunc commits an open transaction and releases its resources.
type commitFunc func(context.Context) error

type systemDefinition struct {
	name string
	// executable, from PATH, prints the system's version with --version.
	executable string
	start      func(context.Context, *host) (system, error)
	// concurrencies surround the system's most efficient number of clients.
	concurrencies []int
}

var systemDefinitions = []systemDefinition{
	{"handoffdb", "handoffdb", startHandoffDB, []int{128, 256, 512}},
	{"etcd", "etcd", startEtcd, []int{32, 64, 256}},
	{"postgresql", "postgres", startPostgreSQL, []int{16, 32, 64}},
	{"mongodb", "mongod", startMongoReplicaSet, []int{64, 128, 256}},
	{"mongodb-sharded", "mongod", startMongoShards, []int{64, 128, 256}},
}

// formatPartitionKey returns the prefix of all keys of a partition.
func formatPartitionKey(partition int) string { return fmt.Sprintf("p%02d/", partition) }

// waitUntil calls check until it returns nil, for at most waitTimeout.
func waitUntil(ctx context.Context, condition string, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	if err := wait.Until(ctx, pollInterval, func() error { return check(ctx) }); err != nil {
		return fmt.Errorf("wait until %s: %w", condition, err)
	}
	return nil
}
