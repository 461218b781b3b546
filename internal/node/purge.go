package node

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/txn/purge"
)

func (n *Node) startPurgeAggregator() {
	n.purgeAggregator = purge.NewAggregator(n.id, func(nodeID uint64, message *peerpb.PeerMessage) { n.sendToPeer(nodeID, env.ClassData, message) })
	n.loop.Post(n.schedulePurgeStep)
	// The first summary is a step away, and a restart often accompanies the correction of a clock.
	n.replicas.CollectPurgeProgress(func(replicas []purge.Progress) {
		n.loop.Post(func() {
			for _, replica := range replicas {
				n.raiseWatermark(replica.ExpiryTimestamp)
			}
		})
	})
}

func (n *Node) schedulePurgeStep() {
	n.loop.After(purge.GetStepInterval(n.config.Settings.Retention), func() {
		if n.isExcluded() {
			return
		}
		n.schedulePurgeStep()
		n.replicas.CollectPurgeProgress(func(replicas []purge.Progress) {
			n.loop.Post(func() {
				n.purgeAggregator.RunStep(n.directory.ListNodes(), replicas)
				n.publishPurgeSummary()
			})
		})
	})
}

func (n *Node) handlePurgeReply(fromNodeID uint64, reply *peerpb.PurgeSummary) {
	n.purgeAggregator.HandleReply(fromNodeID, reply)
	n.publishPurgeSummary()
}

func (n *Node) publishPurgeSummary() {
	summary := n.purgeAggregator.GetSummary()
	if n.replicas.SetPurgeSummary(summary); summary != nil {
		n.raiseWatermark(summary.MaxExpiryTimestamp)
	}
}

func (n *Node) raiseWatermark(watermark int64) {
	n.maxWatermark.Store(max(n.maxWatermark.Load(), watermark))
}

// getExpiryBound returns nil until an outcome has expired, or a replica has an abort fence.
func (n *Node) getExpiryBound() *api.ExpiryBound {
	watermark := n.maxWatermark.Load()
	if fenceBound := n.replicas.GetAbortFenceBound(); watermark == 0 || fenceBound.GetWatermark() > watermark {
		return fenceBound
	}
	return &api.ExpiryBound{Watermark: watermark, StartTime: watermark + int64(n.config.Settings.Retention)}
}
