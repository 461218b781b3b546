package sim

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func (s *Script) CreateChild(key []byte) (childID uint64) {
	route, err := s.Control.ConnectAdmin().SplitPartition(s.NewContext(), key)
	s.RequireSuccess("split", err)
	return route.Partition.Id
}

// NewConfigWithPartitions returns a configuration of PartitionCount partitions, and a key of each.
func NewConfigWithPartitions(partitionCount int) (config ClusterConfig, keys [][]byte) {
	config, keys = NewScriptConfig(), [][]byte{FirstKey, SecondKey}
	for len(keys) < partitionCount {
		key := fmt.Sprintf("y%05d", len(keys))
		config.SplitKeys, keys = append(config.SplitKeys, key), append(keys, []byte(key))
	}
	return config, keys
}

// ChildKey is the key at which partition 1 is split.
var ChildKey = []byte("d")

func CompleteMove(ctx context.Context, a *admin.Admin, partitionID, sourceID, destinationID uint64) error {
	_, err := a.MoveReplica(ctx, partitionID, sourceID, destinationID)
	if err == nil {
		_, err = a.WaitForMove(ctx, partitionID, sourceID, destinationID)
	}
	return err
}

func (s *Script) StartControllers(settings placement.Settings) {
	for _, m := range s.Machines {
		m.StartController(settings)
	}
}

func (s *Script) JoinNode() *Machine {
	joined, err := s.JoinMachine(s.NewContext(), s.Admin, "")
	s.RequireSuccess("join", err)
	s.SleepFor(time.Second)
	return joined
}

func (s *Script) CompleteMove(partitionID, fromNodeID, toNodeID uint64) {
	_, err := s.Admin.MoveReplica(s.NewContext(), partitionID, fromNodeID, toNodeID)
	s.RequireSuccess("move", err)
	_, err = s.Admin.WaitForMove(s.NewContext(), partitionID, fromNodeID, toNodeID)
	s.RequireSuccess("wait for the move", err)
}

// SplitKey is in partition 1 until it is split there.
var SplitKey = []byte("d")

func (s *Script) SplitPartition(key []byte) (childID uint64) {
	child, err := s.Admin.SplitPartition(s.NewContext(), key)
	s.RequireSuccess("split", err)
	return child.Partition.Id
}

// SplitWithoutNode1 keeps the split of partition 1 from node 1, until cut is removed.
func (s *Script) SplitWithoutNode1() (childID uint64, cut *Filter) {
	s.TransferLeader(1, 2)
	s.GetMachine(1).CrashProcess(CrashKill)
	childID = s.SplitPartition(SplitKey)
	s.PutValue(SplitKey, "acknowledged")
	cut = s.DropPeerMessages(func(p *Packet, message *peerpb.PeerMessage) bool {
		return p.To == 1 && message.PartitionId == 1 && len(message.GetRaft().GetEntries()) > 0
	})
	s.GetMachine(1).StartProcess()
	s.SleepFor(SettleDuration)
	return childID, cut
}

func (s *Script) SplitAtKey(key []byte) {
	_, err := s.Admin.SplitPartition(s.NewContext(), key)
	s.RequireSuccess("split", err)
}

func (s *Script) StartTransfer(partitionID, nodeID uint64) *Future {
	return s.Control.StartTask(func() error {
		_, err := s.Admin.TransferLeader(s.Control.NewTimeoutContext(5*time.Second), partitionID, nodeID)
		return err
	})
}

func (s *Script) WaitForFormatVersion(expected uint32) {
	s.WaitUntil(fmt.Sprint("all nodes have format version ", expected), func() error {
		for _, m := range s.Machines {
			if status, err := s.Admin.GetNodeStatus(s.NewContext(), m.ID); status.GetFormatVersion() != expected {
				return errors.Join(fmt.Errorf("node %d has version %d", m.ID, status.GetFormatVersion()), err)
			}
		}
		return nil
	})
}
