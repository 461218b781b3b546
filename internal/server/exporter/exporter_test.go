package exporter

import (
	"maps"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

func scrapeMetrics(state State) string {
	recorder := httptest.NewRecorder()
	NewHandler(func() State { return state }).ServeHTTP(recorder, httptest.NewRequest("GET", "/metrics", nil))
	return recorder.Body.String()
}

func TestEveryEventIsExportedOnce(t *testing.T) {
	exported := []string{commitLatencyEvent, syncLatencyEvent}
	for index := range len(metrics.CommitLatencyBounds) + 1 {
		exported = append(exported, metrics.GetCommitLatencyName(index), metrics.GetSyncLatencyName(index))
	}
	for _, family := range counterFamilies {
		exported = slices.AppendSeq(exported, maps.Keys(family.labelValues))
	}
	remaining := new(metrics.Counters).Snapshot()
	for _, event := range exported {
		if _, isKnown := remaining[event]; !isKnown {
			t.Errorf("event %q is unknown or exported twice", event)
		}
		delete(remaining, event)
	}
	for event := range remaining {
		t.Errorf("event %q is missing from counterFamilies", event)
	}
}

func TestScrapeConvertsUnitsAndAccumulatesBuckets(t *testing.T) {
	var counters metrics.Counters
	counters.Add(metrics.SwitchDrainMicroseconds, 1500)
	counters.Increment(metrics.AbortsConflict)
	for _, latency := range []time.Duration{time.Millisecond, 4 * time.Millisecond, time.Minute} {
		counters.ObserveCommitLatency(latency)
	}
	output := scrapeMetrics(State{IsReady: true, Status: &api.NodeStatus{LeaderCount: 1, Counters: counters.Snapshot(), Replicas: []*api.ReplicaStatus{
		{State: api.ReplicaState_REPLICA_STATE_LEADER, OpenTransactions: 7, Route: &api.Route{LeaderId: 1, Partition: &api.Descriptor{Learners: []uint64{3}}}},
		{State: api.ReplicaState_REPLICA_STATE_RECOVERING, Route: &api.Route{}},
	}}})
	for _, expected := range []string{
		`switch_phase_seconds_total{phase="drain"} 0.0015`, `aborts_total{cause="conflict"} 1`,
		`commit_duration_seconds_bucket{le="0.001"} 1`, `commit_duration_seconds_bucket{le="5"} 2`,
		`commit_duration_seconds_count 3`, `commit_duration_seconds_sum 60.005`,
		`replicas{state="recovering"} 1`, `replicas{state="follower"} 0`, `open_transactions 7`,
		`leaderless_replicas 1`, `partitions_with_learners 1`, `ready 1`,
		`node_info{build_version="` + format.GetBuildVersion() + `",region="",zone=""} 1`,
	} {
		if !strings.Contains(output, "\nhandoffdb_"+expected+"\n") {
			t.Errorf("scrape lacks the line %q", "handoffdb_"+expected)
		}
	}
}

func TestAlertsUseExportedMetrics(t *testing.T) {
	alerts, err := os.ReadFile("../../../deploy/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	backups := &admin.BackupStatus{Record: &api.ArchiveRecord{IsRunning: true}, LastBackupTimestamp: 1}
	status := &api.NodeStatus{Replicas: []*api.ReplicaStatus{{Route: &api.Route{}, NamedSnapshots: []*api.NamedSnapshot{{Name: "day"}}}}}
	output := scrapeMetrics(State{Status: status, CertificateExpiry: time.Now(), Storage: &Storage{}, Backups: backups})
	for _, name := range regexp.MustCompile(`handoffdb_\w+({\w+="\w+"})?`).FindAllString(string(alerts), -1) {
		if !strings.Contains(output, "\n"+name) {
			t.Errorf("deploy/alerts.yml uses %s, which is not exported", name)
		}
	}
}
