package main

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/harness/bench"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// handoffDB is a local cluster with default settings.
type handoffDB struct {
	workload.Store
	cluster *localcluster.Cluster
	admin   *admin.Admin
	// strictClient rebuilds no lost transaction, which would hide a failed handoff.
	strictClient *client.Client
	closers      []func() error
}

func startHandoffDB(ctx context.Context, h *host) (system, error) {
	// localcluster runs one executable, so a script applies the CPU affinity.
	options := localcluster.Options{Directory: h.directory, Binary: h.getPath("pinned.sh"), NodeCount: replicaCount}
	script := "#!/bin/sh\nexec " + strings.Join(h.getPinnedArguments("handoffdb"), " ") + ` "$@"` + "\n"
	if err := os.WriteFile(options.Binary, []byte(script), 0o755); err != nil {
		return nil, err
	}
	for partition := 1; partition < partitionCount; partition++ {
		options.SplitKeys = append(options.SplitKeys, formatPartitionKey(partition))
	}
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	s := &handoffDB{cluster: cluster, closers: []func() error{cluster.Stop}}
	if err := s.connectClients(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *handoffDB) connectClients(ctx context.Context) (err error) {
	config := s.cluster.GetClientConfig()
	if s.admin, err = admin.Connect(ctx, config); err != nil {
		return err
	}
	s.closers = append(s.closers, s.admin.Close)
	database, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	s.Store, s.closers = bench.NewStore(database), append(s.closers, database.Close)
	config.DisableRebuild = true
	if s.strictClient, err = client.Connect(ctx, config); err != nil {
		return err
	}
	s.closers = append(s.closers, s.strictClient.Close)
	return nil
}

func (s *handoffDB) Close() (err error) {
	for _, closer := range slices.Backward(s.closers) {
		err = errors.Join(err, closer())
	}
	return err
}

func (s *handoffDB) listPIDs() (pids []int) {
	for _, node := range s.cluster.Nodes {
		pids = append(pids, node.PID)
	}
	return pids
}

func (s *handoffDB) openPayment(ctx context.Context, request workload.Request) (commitFunc, error) {
	txn := s.strictClient.Begin()
	if err := bench.ExecuteStatements(ctx, txn, request); err != nil {
		return nil, err
	}
	return func(ctx context.Context) error { return txn.Commit(ctx) }, txn.Flush(ctx)
}

func (s *handoffDB) locateLeader(ctx context.Context) (*api.Route, error) {
	return s.admin.LocateKey(ctx, []byte(formatPartitionKey(eventPartition)))
}

func (s *handoffDB) switchLeader(ctx context.Context) error {
	route, err := s.locateLeader(ctx)
	if err == nil {
		_, err = s.admin.TransferLeader(ctx, route.Partition.Id, route.LeaderId%replicaCount+1)
	}
	return err
}

func (s *handoffDB) killLeader(ctx context.Context) (func() error, error) {
	route, err := s.locateLeader(ctx)
	if err != nil {
		return nil, err
	}
	return func() error { return s.cluster.Restart(route.LeaderId) }, s.cluster.Kill(route.LeaderId)
}

// checkReplicas covers all partitions, since a node holds a replica of each.
func (s *handoffDB) checkReplicas(ctx context.Context) error {
	var statuses []*api.NodeStatus
	for _, node := range s.cluster.Nodes {
		status, err := s.admin.GetNodeStatus(ctx, node.ID)
		if err != nil {
			return err
		}
		statuses = append(statuses, status)
	}
	return bench.CheckFullReplication(statuses)
}
