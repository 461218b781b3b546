// Package preference adds the policy's order of leader regions to a node's view of its peers.
//
// The rank of a peer orders campaigns and the targets of a drain. A leader also hands off by
// itself to a voter with a lower rank, so restoring the preference needs no controller. That
// move is optional, and the next failure of its target costs a failover. A peer therefore
// attracts leaders only after it has been healthy, and has reached every node that this one
// reaches, for a hold-down time that doubles while it flaps.
package preference

import (
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/cluster/directory"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
)

const (
	// minHoldDown also lets a returning node catch up before it receives leaders.
	minHoldDown = 8 * time.Second
	// maxHoldDownShift limits the hold-down to about a minute.
	maxHoldDownShift = 3
	// flapMemory is the time without a failure after which the hold-down is minHoldDown again.
	flapMemory = 2 * time.Minute
	// linkCutTimeout is how long a link is cut before that counts as a failure. It exceeds the time in which
	// all peers notice the failure or the return of a third node.
	linkCutTimeout = time.Second
)

// Ranker belongs to one event loop.
type Ranker struct {
	directory *directory.Directory
	peers     map[uint64]*peerHistory
	view      liveness.View
}

type peerHistory struct {
	// unreachableIDs is from the peer's last ping.
	unreachableIDs []uint64
	// isLinkSuspected has been set since suspicionTime, while this node reaches one of those.
	isLinkSuspected bool
	suspicionTime   time.Duration
	// isConnected has been set since connectTime.
	isConnected bool
	connectTime time.Duration
	// failureCount counts the recent failures of the peer after the end of its hold-down.
	failureCount int
}

// NewRanker returns a ranker that takes the policy and the zones from source.
func NewRanker(source *directory.Directory) *Ranker {
	return &Ranker{directory: source, peers: map[uint64]*peerHistory{}}
}

// HasPreference reports whether the policy has leader regions.
func (r *Ranker) HasPreference() bool { return len(r.directory.GetPolicy().GetLeaderRegions()) > 0 }

// RecordUnreachable takes the list in a ping from nodeID.
func (r *Ranker) RecordUnreachable(nodeID uint64, unreachableIDs []uint64) {
	r.getHistory(nodeID).unreachableIDs = unreachableIDs
}

func (r *Ranker) getHistory(nodeID uint64) *peerHistory {
	if r.peers[nodeID] == nil {
		r.peers[nodeID] = &peerHistory{}
	}
	return r.peers[nodeID]
}

// RankView returns view with Peer.LeaderRank and Peer.AttractsLeaders, and whether that differs from the previous result.
func (r *Ranker) RankView(view liveness.View, now time.Duration) (ranked liveness.View, isChanged bool) {
	if ranked = view; r.HasPreference() {
		ranked = make(liveness.View, len(view))
		for id, peer := range view {
			history := r.getHistory(id)
			hasCutLink := history.recordLinks(view, now)
			history.recordState(peer.IsHealthy() && !peer.IsDegraded && !hasCutLink, now)
			peer.LeaderRank = r.directory.GetPolicy().RankZone(r.directory.GetNode(id).GetZone())
			peer.AttractsLeaders = peer.IsPreferredLeader() && history.hasPassedHoldDown(now)
			ranked[id] = peer
		}
	} else {
		clear(r.peers)
	}
	isChanged, r.view = !maps.Equal(ranked, r.view), ranked
	return ranked, isChanged
}

// recordLinks reports whether the peer has failed to reach a node of view for linkCutTimeout.
func (h *peerHistory) recordLinks(view liveness.View, now time.Duration) (hasCutLink bool) {
	wasSuspected := h.isLinkSuspected
	h.isLinkSuspected = slices.ContainsFunc(h.unreachableIDs, func(id uint64) bool { return view[id].IsReachable })
	if !wasSuspected {
		h.suspicionTime = now
	}
	return h.isLinkSuspected && now-h.suspicionTime >= linkCutTimeout
}

func (h *peerHistory) recordState(isConnected bool, now time.Duration) {
	switch {
	case isConnected == h.isConnected:
	case isConnected:
		h.connectTime = now
	case now-h.connectTime >= flapMemory:
		h.failureCount = 1
	case h.hasPassedHoldDown(now):
		h.failureCount++
	}
	h.isConnected = isConnected
}

func (h *peerHistory) hasPassedHoldDown(now time.Duration) bool {
	return h.isConnected && now-h.connectTime >= minHoldDown<<min(max(h.failureCount-1, 0), maxHoldDownShift)
}
