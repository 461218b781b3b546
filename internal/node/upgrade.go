package node

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// A cluster of format version 1 gets its identity from an api.ClusterUpgrade in the
// metadata partition. The controller announces it, and a node that missed that gets it
// in answer to its pings.
//
// Invariant: a node's directory has format version 2 only after its disk has the
// identity.

// GetClusterRecord returns the node's cluster. The result is immutable.
func (n *Node) GetClusterRecord() *api.ClusterRecord { return n.record.Load() }

func (n *Node) publishClusterTag() {
	n.replicas.SetClusterTag(api.NewTransactionTag(api.ClusterIdentity(n.GetClusterRecord().GetIdentity())), n.GetClusterRecord().DeriveSigningKey())
}

// IsKnown reports whether nodeID is in the directory, as a member or a removed one.
func (n *Node) IsKnown(nodeID uint64) bool {
	return n.directory.GetNode(nodeID) != nil || n.directory.IsRemoved(nodeID)
}

func (n *Node) lacksIdentity() bool {
	record := n.GetClusterRecord()
	return record.GetIdentity() == "" && record.GetLineage() != ""
}

// requiresIdentity reports whether formatVersion must wait for the adoption.
func (n *Node) requiresIdentity(formatVersion uint32) bool {
	return format.IsActive(format.ClusterIdentity, formatVersion) && n.lacksIdentity()
}

// offerUpgrade answers the ping of a node without an identity.
func (n *Node) offerUpgrade(nodeID uint64, ping *peerpb.Ping) {
	if record := n.GetClusterRecord(); ping.LacksIdentity && record.GetIdentity() != "" {
		upgrade := &api.ClusterUpgrade{Identity: record.Identity, Lineages: record.ParticipantLineages}
		n.sendDirectoryUpdate(nodeID, env.ClassControl, &peerpb.DirectoryUpdate{Upgrade: upgrade})
	}
}

// admitDirectoryUpdate reports whether update may be merged. The node pulls a dropped one again.
func (n *Node) admitDirectoryUpdate(update *peerpb.DirectoryUpdate) bool {
	if update.Upgrade != nil {
		n.adoptUpgrade(update.Upgrade, func(error) {})
		return false
	}
	return !slices.ContainsFunc(update.Nodes, func(node *api.NodeInfo) bool { return n.requiresIdentity(node.FormatVersion) })
}

// adoptUpgrade calls done, on the control loop, once the identity is durable or refused.
func (n *Node) adoptUpgrade(upgrade *api.ClusterUpgrade, done func(error)) {
	previous := n.GetClusterRecord()
	record := proto.CloneOf(previous)
	record.Identity, record.ParticipantLineages = upgrade.Identity, upgrade.Lineages
	if _, err := api.ParseClusterIdentity(upgrade.Identity); err != nil {
		done(err)
		return
	}
	err := record.CheckNode(n.id, previous.GetAffiliation())
	if !n.lacksIdentity() {
		done(err)
		return
	}
	if err == nil {
		err = n.config.GetFormats().CheckVersion(n.id, record.GetMinFormatVersion())
	}
	if err != nil {
		n.exclude(err)
		done(err)
		return
	}
	n.replaceRecord(record, func() { n.adoptUpgrade(upgrade, done) }, func(err error) {
		if err != nil {
			n.Logger.Error("cannot adopt the cluster identity", "error", err)
		} else {
			n.publishClusterTag()
			n.Logger.Info("adopted the cluster identity", "cluster_identity", record.Identity)
		}
		done(err)
	})
}

// replaceRecord calls done once record is durable. During another replacement, which
// makes record outdated, it calls retry after that one instead.
func (n *Node) replaceRecord(record *api.ClusterRecord, retry func(), done func(error)) {
	if len(n.adoptionWaiters) > 0 {
		n.adoptionWaiters = append(n.adoptionWaiters, func(error) { retry() })
		return
	}
	n.adoptionWaiters = append(n.adoptionWaiters, done)
	n.Runtime.Go(func() {
		err := n.saveClusterRecord(record)
		n.loop.Post(func() {
			if err == nil {
				n.record.Store(record)
			}
			waiters := n.adoptionWaiters
			n.adoptionWaiters = nil
			for _, waiter := range waiters {
				waiter(err)
			}
		})
	})
}

func (n *Node) saveClusterRecord(record *api.ClusterRecord) error {
	if n.config.SaveClusterRecord != nil {
		if err := n.config.SaveClusterRecord(record); err != nil {
			return fmt.Errorf("save the cluster record: %w", err)
		}
	}
	storage.SaveClusterRecord(n.Engine, record)
	n.Engine.Flush()
	return nil
}

func (n *Node) handleUpgrade(upgrade *api.ClusterUpgrade, respond func(*api.Response)) {
	n.adoptUpgrade(upgrade, newErrorResponder(respond))
}

func newErrorResponder(respond func(*api.Response)) func(error) {
	return func(err error) {
		if err != nil {
			respond(newRefusal("%v", err))
		} else {
			respond(&api.Response{})
		}
	}
}
