package node

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/env"
	"github.com/handoffdb/handoffdb/internal/purge"
	"github.com/handoffdb/handoffdb/internal/storage"
)

func (n *Node) startPurgeAggregator() {
	n.purgeAggregator = purge.NewAggregator(n.id, func(nodeID uint64, message *api.PeerMessage) { n.sendToPeer(nodeID, env.ClassData, message) })
	n.loop.Post(n.schedulePurgeStep)
}

func (n *Node) schedulePurgeStep() {
	n.loop.After(purge.GetStepInterval(n.config.Settings.Retention), func() {
		if n.isExcluded() {
			return
		}
		if n.schedulePurgeStep(); n.directory.GetFormatVersion() >= storage.KeptOutcomeFormatVersion {
			n.replicas.CollectPurgeProgress(func(replicas []purge.Progress) {
				n.loop.Post(func() {
					n.purgeAggregator.AllowsHigherSubstitutes = n.directory.GetFormatVersion() >= purge.HigherSubstituteFormatVersion
					n.purgeAggregator.RunStep(n.directory.ListNodes(), replicas)
					n.replicas.SetPurgeSummary(n.purgeAggregator.GetSummary())
				})
			})
		}
	})
}

func (n *Node) handlePurgeReply(fromNodeID uint64, reply *api.PurgeSummary) {
	n.purgeAggregator.HandleReply(fromNodeID, reply)
	n.replicas.SetPurgeSummary(n.purgeAggregator.GetSummary())
}
