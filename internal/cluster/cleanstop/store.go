package cleanstop

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

const (
	collectionPollInterval = 2 * time.Millisecond
	// demotionTimeout covers a failover of the metadata partition.
	demotionTimeout = 1500 * time.Millisecond
)

// StoreReceipt ends the process's part in its partitions, and returns the number of replicas whose
// stop it has proved. The process must exit afterwards, even after an error.
func StoreReceipt(ctx context.Context, config Config) (replicaCount int, err error) {
	system := platform.FromContext(ctx)
	for deadline := system.GetMonotonicTime() + demotionTimeout; config.Node.AwaitsDemotion() && system.GetMonotonicTime() < deadline; {
		if err := system.Sleep(ctx, collectionPollInterval); err != nil {
			return 0, err
		}
	}
	firstContext, cancel := system.WithTimeout(ctx, stopTimeout)
	defer cancel()
	var receipt atomic.Pointer[api.StopReceipt]
	setReceipt := func(replicas []*api.StoppedReplica) {
		receipt.Store(&api.StopReceipt{Process: config.Process, Replicas: replicas})
	}
	if !config.Node.CanUseReceipts() {
		return 0, nil
	}
	for !config.Node.SilenceReplicas(setReceipt) {
		if !config.Node.CanReachMetadata() {
			return 0, nil
		}
		if err := system.Sleep(firstContext, collectionPollInterval); err != nil {
			return 0, fmt.Errorf("hand off a partition that the node has won since its drain: %w", err)
		}
	}
	for receipt.Load() == nil {
		if err := system.Sleep(firstContext, collectionPollInterval); err != nil {
			return 0, err
		}
	}
	if replicaCount = len(receipt.Load().Replicas); replicaCount == 0 {
		return 0, nil
	}
	err = submitReceipt(firstContext, config, receipt.Load())
	// CanReachMetadata counts the unmonitored metadata replicas, so only the peers show a stop of the whole cluster.
	if err != nil && firstContext.Err() != nil && config.Node.CanReachMetadata() && config.Node.HasRemainingPeer() {
		retryContext, cancel := system.WithTimeout(ctx, stopRetryTimeout)
		defer cancel()
		err = submitReceipt(retryContext, config, receipt.Load())
	}
	return replicaCount, err
}

// submitReceipt stores receipt and makes it valid. It is idempotent.
func submitReceipt(ctx context.Context, config Config, receipt *api.StopReceipt) error {
	cluster, err := admin.ConnectToMetadata(ctx, config.GetClientConfig())
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := cluster.PutStopReceipt(ctx, receipt); err != nil {
		return err
	}
	k := &keeper{Config: config, cluster: cluster}
	if err = k.recordStop(ctx); errors.Is(err, errNotRegistered) {
		// An unsafe recovery may have voided the registration, which the keeper reads only beside an absent peer.
		memberIDs, _ := config.Node.ListPeers()
		if err = k.registerProcess(ctx, memberIDs); err == nil {
			err = k.recordStop(ctx)
		}
	}
	return err
}

// recordStop makes the stored receipt valid, if the node's record is that of this process.
func (k *keeper) recordStop(ctx context.Context) error {
	return k.cluster.UpdateProcessRecord(ctx, k.Process.NodeId, func(record *api.ProcessRecord) error {
		if !proto.Equal(record.Process, k.Process) {
			return errNotRegistered
		}
		record.IsStopped = true
		return nil
	})
}
