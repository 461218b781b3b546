package placement

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// buildObservation returns what the nodes report after constant commit rates.
func (m *model) buildObservation(now time.Duration) observation {
	observed := observation{time: now, membership: &api.Membership{FormatVersion: m.FormatVersion}, reports: map[uint64]*api.NodeStatus{}}
	for _, n := range m.Nodes {
		info := &api.NodeInfo{Id: n.ID, Zone: n.Zone}
		observed.nodes = append(observed.nodes, info)
		observed.membership.Members = append(observed.membership.Members, &api.Member{Id: n.ID, State: n.State})
		if n.IsLive {
			observed.reports[n.ID] = &api.NodeStatus{Node: info, FormatVersion: n.FormatVersion, Draining: n.IsDraining, Formats: &api.FormatRange{Max: n.MaxFormatVersion}}
		}
	}
	for _, partition := range m.Partitions {
		if report := observed.reports[partition.LeaderID]; report != nil {
			report.Replicas = append(report.Replicas, &api.ReplicaStatus{
				Route:       &api.Route{Partition: partition.Descriptor, LeaderId: partition.LeaderID, Term: 2},
				CommitCount: uint64(partition.CommitRate * now.Seconds()),
			})
		}
	}
	return observed
}

func (t *tracker) listDueActions(observed observation) []Action {
	state := t.buildState(observed)
	return t.selectDue(Plan(state, t.Settings), state, observed.time)
}

func TestTrackerWaitsForPersistentImbalance(t *testing.T) {
	balanced, skewed := newModel(t, 3, 0, 12), newModel(t, 3, 0, 12)
	skewed.drainNode(1)
	skewed.getNode(1).IsDraining = false
	history := newTracker(DefaultSettings())
	for second := range 200 {
		m := skewed
		if second == 50 {
			m = balanced
		}
		actions := history.listDueActions(m.buildObservation(time.Duration(second) * time.Second))
		if expected := second >= 111; (len(actions) > 0) != expected {
			t.Fatalf("second %d has actions %+v, expected some: %t", second, actions, expected)
		}
	}
}

func TestTrackerReplacesNodeAfterTimeout(t *testing.T) {
	m, history := newModel(t, 4, 0, 8), newTracker(DefaultSettings())
	history.buildState(m.buildObservation(0))
	m.killNode(1)
	history.buildState(m.buildObservation(time.Hour))
	for elapsed, expected := range map[time.Duration]bool{history.ReplaceAfter - 1: false, history.ReplaceAfter: true} {
		actions := history.listDueActions(m.buildObservation(time.Hour + elapsed))
		if actual := slices.ContainsFunc(actions, func(a Action) bool { return a.Kind == ActionMoveReplica && a.FromID == 1 }); actual != expected {
			t.Errorf("actions after %v are %+v, expected moves from node 1: %t", elapsed, actions, expected)
		}
	}
}

func TestTrackerPinsLeaderDuringCooldown(t *testing.T) {
	m, history := newModel(t, 3, 0, 1), newTracker(DefaultSettings())
	for age, expected := range map[time.Duration]bool{0: true, 9 * time.Minute: true, 10 * time.Minute: false} {
		observed := m.buildObservation(0)
		observed.reports[m.getPartition(1).LeaderID].Replicas[0].TransferAgeMs = new(uint64(age.Milliseconds()))
		if actual := history.buildState(observed).Partitions[0].IsPinned; actual != expected {
			t.Errorf("IsPinned is %t at %v after a transfer, expected %t", actual, age, expected)
		}
	}
}

func TestTrackerKeepsRateAcrossLeaderChange(t *testing.T) {
	m, history := newModel(t, 3, 0, 1), newTracker(DefaultSettings())
	m.getPartition(1).CommitRate = 100
	for second := range 200 {
		history.buildState(m.buildObservation(time.Duration(second) * time.Second))
	}
	m.getPartition(1).LeaderID, m.getPartition(1).CommitRate = 1, 1e6
	if actual := history.buildState(m.buildObservation(200 * time.Second)).Partitions[0].CommitRate; math.Abs(actual-100) > 1 {
		t.Errorf("commit rate is %f, expected 100", actual)
	}
}

func TestTrackerDetectsMissingPartition(t *testing.T) {
	m := newModel(t, 3, 0, 3)
	all := m.Partitions
	for missingIndex := range len(all) + 1 {
		m.Partitions = slices.Delete(slices.Clone(all), missingIndex, min(missingIndex+1, len(all)))
		if actual := newTracker(m.settings).buildState(m.buildObservation(0)).IsComplete; actual != (missingIndex == len(all)) {
			t.Errorf("IsComplete is %t without index %d of %d partitions", actual, missingIndex, len(all))
		}
	}
}
