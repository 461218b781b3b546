package bench_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/bench"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

func TestMain(m *testing.M) { testbinary.Main(m) }

// runCommand runs handoffdb with space-separated arguments, and checks that it
// leaves no temporary files. The error includes its standard error.
func runCommand(t *testing.T, arguments string) ([]byte, error) {
	t.Helper()
	temporaryDirectory := t.TempDir()
	command := exec.CommandContext(t.Context(), testbinary.GetPath(t), strings.Fields(arguments)...)
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if entries, _ := os.ReadDir(temporaryDirectory); len(entries) > 0 {
		t.Errorf("handoffdb %s left %v in TMPDIR", arguments, entries)
	}
	if err != nil {
		err = fmt.Errorf("handoffdb %s: %w\n%s", arguments, err, &standardError)
	}
	return output, err
}

func mustRunCommand(t *testing.T, arguments string) []byte {
	t.Helper()
	output, err := runCommand(t, arguments)
	if err != nil {
		t.Fatal(err)
	}
	return output
}

// checkReport requires a verified report in which each field of expected has
// that value, and each of positiveFields is above 0.
func checkReport(t *testing.T, output []byte, expected map[string]any, positiveFields string) {
	t.Helper()
	var report map[string]any
	if err := json.Unmarshal(output, &report); err != nil || report["verified"] != true {
		t.Fatalf("output is %s with parse error %v, expected one verified JSON object", output, err)
	}
	for field, value := range expected {
		if actual, ok := report[field]; !ok || fmt.Sprint(actual) != fmt.Sprint(value) {
			t.Errorf("%s = %v, expected %v in %s", field, actual, value, output)
		}
	}
	for field := range strings.FieldsSeq("committed commit_max_ms " + positiveFields) {
		if number, _ := report[field].(float64); number <= 0 {
			t.Errorf("%s = %v, expected a positive number in %s", field, report[field], output)
		}
	}
}

func TestBenchmarksOnTemporaryCluster(t *testing.T) {
	const (
		background = " --background-rate 100"
		storm      = "storm --leaders 3 --transactions 200" + background
		stale      = "double-switch --clients 20 --commit-spread 100ms" + background
	)
	type fields = map[string]any
	stormFields := fields{"failed": 0, "switch_aborts": 0, "switch_count": 3, "open_transactions": 200, "survived": 200, "node_stopped": true}
	testCases := []struct {
		name, arguments string
		expected        fields
		positiveFields  string
	}{
		{"payments", "payments --rate 200 --duration 1s --switch-interval 100ms",
			fields{"failed": 0, "switch_aborts": 0, "rebuilds": 0, "preloaded": true}, "switch_count switch_pause_p99_ms switch_pause_max_ms payments_per_core_second"},
		{"one-shot payments with TLS", "payments --concurrency 8 --duration 500ms --one-shot --cross-partition 1 --tls --cold-start",
			fields{"failed": 0, "switch_count": 0, "preloaded": false}, "payments_per_second"},
		{"payments beyond the clients' limit", "payments --rate 20000 --duration 300ms --clients 2 --client-in-flight 1",
			fields{"unknown": 0, "shed": 0, "preloaded": true}, "refused failed submitted_per_second"},
		{"storm with several clients", storm + " --clients 5", stormFields, "drain_ms"},
		{"storm race", storm, stormFields, "drain_ms unmoved_pause_max_ms"},
		{"storm after", storm + " --mode after", stormFields, "drain_ms"},
		{"storm sigterm", storm + " --mode sigterm", stormFields, "drain_ms"},
		{"storm with statements and three drains", storm + " --statement-interval 100ms --capacity-duration 200ms --idle-time 200ms --drains 3 --drain-interval 100ms --commit-rate 400",
			stormFields, "drain_ms drain_span_ms"},
		{"payments with drains", "payments --load-fraction 0.1 --capacity-duration 300ms --duration 1s --drain-interval 200ms",
			fields{"failed": 0, "switch_aborts": 0}, "drain_count drain_max_ms capacity_per_second"},
		{"storm without handoff", storm + " --mode after --server-arg=--no-handoff", fields{"failed": 0, "survived": 0}, "switch_aborts"},
		{"large-txn", "large-txn --size-mb 12 --concurrency 2 --cleanup-duration 200ms" + background,
			fields{"failed": 0, "switch_aborts": 0, "switch_count": 3, "large_txn_committed": true}, "large_txn_bytes extra_memory_mb"},
		{"double-switch", stale + " --gaps 0s,50ms", fields{"failed": 0, "switch_aborts": 0, "switch_count": 4, "survived": 40}, "redirects"},
		{"double-switch with kill", stale + " --gaps 0s --kill", fields{"failed": 0, "unknown": 0, "open_transactions": 20}, ""},
		{"failover", "failover --faults kill,pause,cut --repeats 1 --transactions 20" + background,
			fields{"failed": 0, "open_transactions": 60}, "survived failover_max_ms"},
		{"hot-account", "hot-account --concurrency 8 --duration 1s --switch-interval 200ms" + background,
			fields{"failed": 0, "switch_aborts": 0}, "credits_per_second switch_count"},
		{"hot-account debits", "hot-account --clients 3 --debit --concurrency 32 --duration 1s --switch-interval 200ms" + background,
			fields{"failed": 0, "switch_aborts": 0}, "debits_per_second switch_count"},
		{"hot-key", "hot-key --duration 500ms --other-rate 100 --factor 2 --timeout 30s --burst 50", fields{"unknown_outcomes": 0}, "rate_ratio background_p99_ratio"},
		{"ledger", "ledger --entries 500 --reads 20 --rows 3000 --control-duration 300ms --cleanup-duration 100ms" + background, fields{"failed": 0}, ""},
		{"batch", "batch --rows 2000 --transaction-rows 100 --duration 300ms" + background, fields{"failed": 0}, ""},
		{"overload", "overload --concurrency 4 --duration 500ms --flood-concurrency 16", fields{"unknown": 0}, "status_queries_per_second"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			output := mustRunCommand(t, "bench "+testCase.arguments+" --partitions 4 --accounts 1000")
			checkReport(t, output, testCase.expected, testCase.positiveFields)
		})
	}
}

func TestDemoVerifiesPayments(t *testing.T) {
	output := string(mustRunCommand(t, "demo --duration 1s"))
	for _, expected := range []string{" 0 failed\n", " 0 by switches", "all 10000 balances agree"} {
		if !strings.Contains(output, expected) {
			t.Errorf("output lacks %q:\n%s", expected, output)
		}
	}
}

func TestBenchmarksOnRunningCluster(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{
		Directory: t.TempDir(), Binary: testbinary.GetPath(t), SplitKeys: []string{"/", "user", "user/"},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cluster.Stop() })
	database, err := client.Connect(t.Context(), cluster.GetClientConfig())
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	if err := database.Put(t.Context(), []byte("user"), []byte("kept")); err != nil {
		t.Fatal(err)
	}

	output := mustRunCommand(t, "bench storm --transactions 50 --accounts 100 --cluster "+cluster.Directory)
	checkReport(t, output, map[string]any{"switch_count": 3, "survived": 50, "node_stopped": true}, "")

	payments := "bench payments --accounts 400 --data-set wallet --endpoints " + strings.Join(cluster.GetEndpoints(), ",")
	var reportPaths []string
	for _, phases := range []string{"load", "run,verify"} {
		for index := range 2 {
			output = mustRunCommand(t, fmt.Sprintf("%s --phases %s --shard-count 2 --shard-index %d --rate 200 --duration 300ms --series-interval 100ms", payments, phases, index))
			reportPaths = append(reportPaths, filepath.Join(t.TempDir(), "report.json"))
			if err := os.WriteFile(reportPaths[len(reportPaths)-1], output, 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	var merged bench.PaymentsReport
	if err := json.Unmarshal(mustRunCommand(t, "bench merge "+strings.Join(reportPaths[2:], " ")), &merged); err != nil {
		t.Fatal(err)
	}
	var audit bench.PaymentsReport
	if err := json.Unmarshal(mustRunCommand(t, payments+" --phases verify"), &audit); err != nil {
		t.Fatal(err)
	}
	expected := workload.Audit{AccountCount: 400, LedgerRowCount: int(merged.Committed)}
	if !merged.Verified || merged.Committed == 0 || merged.Latency.Count != merged.Committed || !audit.Verified || audit.Audit != expected {
		t.Errorf("merged report is %+v and audit is %+v, expected both verified with %+v", merged.Summary, audit.Summary, expected)
	}
	var seriesCount int64
	for _, point := range merged.Series {
		if seriesCount += point.Committed; point.Latency.Count != point.Committed || point.Histogram != nil {
			t.Errorf("merged point is %+v, expected the latencies of all its commits and no histogram", point)
		}
	}
	if seriesCount == 0 || seriesCount > merged.Committed {
		t.Errorf("merged series has %d commits, expected 1 to %d", seriesCount, merged.Committed)
	}
	if value, _, err := database.Get(t.Context(), []byte("user")); err != nil || string(value) != "kept" {
		t.Errorf("user key has value %q and error %v, expected \"kept\"", value, err)
	}

	if _, err := runCommand(t, payments+" --phases load"); err == nil || !strings.Contains(err.Error(), "already loaded") {
		t.Errorf("second load returned %v, expected a refusal", err)
	}
	if err := database.Apply(t.Context(), client.Add([]byte("!/bench-wallet/0000000000"), 1)); err != nil {
		t.Fatal(err)
	}
	if output, err := runCommand(t, payments+" --phases verify"); err == nil || !bytes.Contains(output, []byte(`"verified":false`)) {
		t.Errorf("verification of an altered balance printed %s and returned %v, expected a failure", output, err)
	}
}

func TestBenchmarksRejectInvalidFlags(t *testing.T) {
	for arguments, expected := range map[string]string{
		"payments --rate -1":                                "--rate is -1",
		"payments --rate NaN":                               "--rate is NaN",
		"payments --duration 0s":                            "--duration is 0",
		"payments --cross-partition 1.5":                    "cross-partition fraction is 1.5",
		"payments --phases run":                             "require a data set name",
		"payments --shard-index 1":                          "shard index 1",
		"payments --data-set wallet":                        "--data-set requires",
		"feed --feed ledger":                                "--endpoints are required",
		"storm --mode other":                                `mode is "other"`,
		"failover --faults kill,other":                      `fault is "kill,other"`,
		"double-switch --gaps=-1s":                          "gaps are [-1s]",
		"payments --round-trip 2ms --endpoints 127.0.0.1:1": "--round-trip applies only to a temporary cluster",
		"storm --nodes 5 --cluster none":                    "--nodes applies only to a temporary cluster",
	} {
		if output, err := runCommand(t, "bench "+arguments); err == nil || len(output) > 0 || !strings.Contains(err.Error(), expected) {
			t.Errorf("bench %s printed %q and returned %v, expected an error with %q", arguments, output, err, expected)
		}
	}
}

func TestFeedShardsRebuildTheirRanges(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: testbinary.GetPath(t), PartitionCount: 4})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cluster.Stop() })
	target := " --cluster " + cluster.Directory
	database, err := client.Connect(t.Context(), cluster.GetClientConfig())
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	if _, err := database.CreateFeed(t.Context(), client.FeedConfig{Name: "all"}); err != nil {
		t.Fatal(err)
	}
	mustRunCommand(t, "bench payments --accounts 400 --data-set wallet --phases load"+target)

	var readers errgroup.Group
	outputs := make([][]byte, 2)
	for index := range outputs {
		readers.Go(func() (err error) {
			outputs[index], err = runCommand(t, fmt.Sprintf("bench feed --feed all --duration 6s --series-interval 3s --shard-count 2 --shard-index %d%s", index, target))
			return err
		})
	}
	mustRunCommand(t, "bench payments --data-set wallet --phases run --rate 200 --duration 4s"+target)
	if err := readers.Wait(); err != nil {
		t.Fatal(err)
	}
	for index, output := range outputs {
		var report bench.FeedReport
		if err := json.Unmarshal(output, &report); err != nil {
			t.Fatal(err)
		}
		if !report.Verified || report.FeedLag.Count == 0 || len(report.Series) != 2 {
			t.Errorf("report of shard %d is %s, expected it verified, with commits and 2 intervals", index, output)
		}
	}
}
