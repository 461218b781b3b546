package cleanstop

import (
	"context"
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
	ctx, cancel := system.WithTimeout(ctx, stopTimeout)
	defer cancel()
	var receipt atomic.Pointer[api.StopReceipt]
	setReceipt := func(replicas []*api.StoppedReplica) {
		receipt.Store(&api.StopReceipt{Process: config.Process, Replicas: replicas})
	}
	if !config.Node.CanUseReceipts() || !config.Node.SilenceReplicas(setReceipt) {
		return 0, nil
	}
	for receipt.Load() == nil {
		if err := system.Sleep(ctx, collectionPollInterval); err != nil {
			return 0, err
		}
	}
	if replicaCount = len(receipt.Load().Replicas); replicaCount == 0 {
		return 0, nil
	}
	cluster, err := admin.ConnectToMetadata(ctx, config.GetClientConfig())
	if err != nil {
		return 0, err
	}
	defer cluster.Close()
	if err := cluster.PutStopReceipt(ctx, receipt.Load()); err != nil {
		return 0, err
	}
	return replicaCount, cluster.UpdateProcessRecord(ctx, config.Process.NodeId, func(record *api.ProcessRecord) error {
		if !proto.Equal(record.Process, config.Process) {
			return errNotRegistered
		}
		record.IsStopped = true
		return nil
	})
}
