package cleanstop

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/cluster/processepoch"
)

const (
	// pollInterval lets several polls precede the demotion of a voter.
	pollInterval = 500 * time.Millisecond
	// admissionPollInterval is short, since the recoveries of a new process may wait for its registration.
	admissionPollInterval = 20 * time.Millisecond
	// roundTimeout bounds the requests of one poll.
	roundTimeout = 3 * time.Second
	// stopTimeout is the most that a receipt delays the stop of a whole cluster. stopRetryTimeout follows it if a peer
	// remains and the metadata partition may have a majority. It covers its failover and a dozen long round trips.
	stopTimeout, stopRetryTimeout = 2 * time.Second, 8 * time.Second
)

var errNotRegistered = errors.New("the metadata partition does not have this process as the node's newest")

// Node is the local node. Its methods are safe for concurrent use.
type Node interface {
	// CanUseReceipts reports whether the cluster's format and metadata partition allow receipts.
	CanUseReceipts() bool
	// ListPeers returns the other members, and those of them that share a partition and are unreachable.
	ListPeers() (memberIDs, absentIDs []uint64)
	// HasReachablePeer reports whether another node exchanges pings with this process, and so has admitted it.
	HasReachablePeer() bool
	// HasRemainingPeer reports whether a reachable peer has not announced its exit.
	HasRemainingPeer() bool
	// StartReceiptRead returns the argument for SetReceipts of a read that begins afterwards.
	StartReceiptRead() (readID uint64)
	// SetReceipts replaces the receipts. It retains them.
	SetReceipts(readID uint64, receipts []*api.StopReceipt)
	// AwaitsDemotion reports whether the metadata partition is about to demote this stopping node.
	AwaitsDemotion() bool
	// CanReachMetadata reports whether enough metadata replicas for a commit may be running.
	CanReachMetadata() bool
	// SilenceReplicas makes the replicas of user partitions send nothing from now on, and then calls done with their
	// durable state. It does neither if the node leads a partition, or the metadata partition cannot commit.
	SilenceReplicas(done func([]*api.StoppedReplica)) (isSilenced bool)
}

// Config describes one process.
type Config struct {
	Node    Node
	Process *api.NodeProcess
	// GetClientConfig returns how to reach the cluster, with administrative rights.
	GetClientConfig func() client.Config
	// ImportProcesses returns once the node refuses all earlier processes.
	ImportProcesses func([]*api.NodeProcess)
	Logger          *slog.Logger
}

// keeper provides a node with the receipts that it can use.
type keeper struct {
	Config
	// cluster is nil while the keeper has nothing to do, and after an error.
	cluster *admin.Admin
	// isRegistered is set once a read has found the registration, and own is the receipt that it has consumed.
	isRegistered bool
	own          *api.StopReceipt
	// peerReceipts holds the result of the last poll, by node ID.
	peerReceipts map[uint64]*api.StopReceipt
}

// RunKeeper returns when ctx ends.
func RunKeeper(ctx context.Context, config Config) {
	k, system := &keeper{Config: config}, platform.FromContext(ctx)
	defer k.disconnect()
	for hasEnded := false; !hasEnded; hasEnded = system.Sleep(ctx, pollInterval) != nil {
		memberIDs, absentIDs := k.Node.ListPeers()
		if !k.Node.CanUseReceipts() || k.isRegistered && len(absentIDs) == 0 {
			k.disconnect()
			k.publishReceipts(0, nil)
			continue
		}
		// The registration of a clone that all peers refuse would make later processes refuse the original.
		for !k.isRegistered && !k.Node.HasReachablePeer() {
			if system.Sleep(ctx, admissionPollInterval) != nil {
				return
			}
		}
		roundContext, cancel := system.WithTimeout(ctx, roundTimeout)
		if err := k.pollRecords(roundContext, memberIDs, absentIDs); err != nil {
			k.Logger.Debug("cannot read the stop receipts", "error", err)
			k.disconnect()
		}
		cancel()
	}
}

func (k *keeper) disconnect() {
	if k.cluster != nil {
		k.cluster.Close()
		k.cluster = nil
	}
}

// pollRecords registers the process if necessary, and publishes the receipts of absentIDs.
func (k *keeper) pollRecords(ctx context.Context, memberIDs, absentIDs []uint64) (err error) {
	if k.cluster == nil {
		if k.cluster, err = admin.ConnectToMetadata(ctx, k.GetClientConfig()); err != nil {
			return err
		}
	}
	if !k.isRegistered {
		if err := k.registerProcess(ctx, memberIDs); err != nil {
			return err
		}
	}
	readID := k.Node.StartReceiptRead()
	records, err := k.readRecords(ctx, absentIDs)
	if err != nil {
		return err
	}
	receipts := map[uint64]*api.StopReceipt{}
	for index, record := range records {
		if !record.GetIsStopped() {
			continue
		}
		receipt := k.peerReceipts[absentIDs[index]]
		if !proto.Equal(receipt.GetProcess(), record.Process) {
			if receipt, err = k.cluster.GetStopReceipt(ctx, record.Process); err != nil {
				return err
			}
		}
		if receipt != nil {
			receipts[absentIDs[index]] = receipt
		}
	}
	k.publishReceipts(readID, receipts)
	return nil
}

// readRecords returns the records of nodeIDs after it has found this process registered.
func (k *keeper) readRecords(ctx context.Context, nodeIDs []uint64) ([]*api.ProcessRecord, error) {
	records, err := k.cluster.ListProcessRecords(ctx, append([]uint64{k.Process.NodeId}, nodeIDs...))
	if err != nil {
		return nil, err
	}
	if !proto.Equal(records[0].GetProcess(), k.Process) {
		k.isRegistered = false
		return nil, errNotRegistered
	}
	return records[1:], nil
}

// registerProcess is idempotent, so an update with an unknown outcome loses no receipt.
func (k *keeper) registerProcess(ctx context.Context, memberIDs []uint64) error {
	var consumed *api.NodeProcess
	err := k.cluster.UpdateProcessRecord(ctx, k.Process.NodeId, func(record *api.ProcessRecord) error {
		switch {
		case processepoch.IsOlder(k.Process, record.Process):
			return errNotRegistered
		case proto.Equal(record.Process, k.Process):
		case record.IsStopped:
			record.Process, record.IsStopped, record.Consumed = k.Process, false, record.Process
		default:
			record.Process, record.Consumed = k.Process, nil
		}
		consumed = record.Consumed
		return nil
	})
	if err == nil {
		err = k.importProcesses(ctx, memberIDs)
	}
	if err == nil && consumed != nil {
		k.own, err = k.cluster.GetStopReceipt(ctx, consumed)
	}
	k.isRegistered = err == nil
	return err
}

// importProcesses refuses the predecessors of all processes that may have used a receipt of this node.
func (k *keeper) importProcesses(ctx context.Context, memberIDs []uint64) error {
	records, err := k.readRecords(ctx, memberIDs)
	if err != nil {
		return err
	}
	var processes []*api.NodeProcess
	for _, record := range records {
		if record != nil {
			processes = append(processes, record.Process)
		}
	}
	k.ImportProcesses(processes)
	return nil
}

func (k *keeper) publishReceipts(readID uint64, peerReceipts map[uint64]*api.StopReceipt) {
	k.peerReceipts = peerReceipts
	var receipts []*api.StopReceipt
	if k.own != nil {
		receipts = append(receipts, k.own)
	}
	for _, id := range slices.Sorted(maps.Keys(peerReceipts)) {
		receipts = append(receipts, peerReceipts[id])
	}
	k.Node.SetReceipts(readID, receipts)
}
