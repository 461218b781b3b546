package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

var (
	limitsSeed       = flag.Uint64("limits.seed", 1, "seed of TestRequestsAtLimitsNeverCrashOrStallNodes")
	limitsRoundCount = flag.Int("limits.round-count", 1, "how often it sends each kind of request")
	limitsRowCount   = flag.Int("limits.row-count", 24, "its rows of 1 MiB per partition")
	limitsMemoryMiB  = flag.Int("limits.memory-mib", 1536, "its cap on the peak resident memory of a node")
)

// stallTimeout is how long a small commit may take. It is not a speed target.
const stallTimeout = 15 * time.Second

// limitsRun sends the requests of one seed, and keeps the expected large rows.
type limitsRun struct {
	*testCluster
	random *rand.Rand
	// numbers holds the integer at the start of each large row that exists.
	numbers   map[string]int64
	snapshots []expectedSnapshot
}

type expectedSnapshot struct {
	*client.Snapshot
	numbers map[string]int64
}

func TestRequestsAtLimitsNeverCrashOrStallNodes(t *testing.T) {
	timeout := time.Duration(*limitsRoundCount*(2+*limitsRowCount/100)) * testTimeout
	c := startLocalCluster(t.Context(), t, timeout, localcluster.Options{SplitKeys: []string{"m"}})
	c.attachToCluster()
	r := &limitsRun{testCluster: c, random: rand.New(rand.NewPCG(*limitsSeed, 0)), numbers: map[string]int64{}}
	defer r.startSmallCommits()()

	actions := []struct {
		name string
		run  func()
	}{
		{"deletes", r.deleteLargeRows}, {"adds", r.addToLargeRows}, {"conditions", r.checkManyConditions},
		{"repeated reads", r.readRepeatedKeys}, {"lock upgrades", r.upgradeManyLocks}, {"waiting commits", r.queueLargeCommits},
		{"sizes", r.sendBoundarySizes}, {"counts", r.sendBoundaryCounts}, {"snapshot count", r.openAllSnapshots},
		{"sums", r.sendBoundarySums}, {"large transaction count", r.openAllLargeTransactions},
		{"abandoned locks", r.abandonManyLocks}, {"concurrent reads", r.readLargeRowsConcurrently},
		{"switch", func() { r.switchLeaders(1 + r.random.Uint64N(3)) }},
	}
	for round := range *limitsRoundCount {
		for _, index := range r.random.Perm(len(actions)) {
			r.restoreLargeRows()
			r.rotateSnapshots()
			startTime := time.Now()
			actions[index].run()
			t.Logf("seed %d, round %d: %s took %v", *limitsSeed, round, actions[index].name, time.Since(startTime).Round(time.Millisecond))
			if r.requireMemoryBelowCap(); t.Failed() {
				return
			}
		}
		r.requireLargeRows(r.store.Scan, r.numbers)
	}
	for len(r.snapshots) > 0 {
		r.closeOldestSnapshot()
	}
	t.Logf("peak resident memory of a node: %d MiB", r.requireMemoryBelowCap())
}

// startSmallCommits commits on both partitions until the returned function is called.
func (r *limitsRun) startSmallCommits() (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	store, keys := r.connect(true), [][]byte{[]byte("count"), []byte("total")}
	var commitCount int
	var maxLatency time.Duration
	result := startTask(func() error {
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			commitContext, cancelCommit := context.WithTimeout(r.ctx, stallTimeout)
			startTime := time.Now()
			err := store.Apply(commitContext, client.Add(keys[0], 1), client.Add(keys[1], 1))
			if cancelCommit(); err != nil {
				r.t.Errorf("small commit %d failed after %v: %v", commitCount, time.Since(startTime), err)
				return err
			}
			commitCount, maxLatency = commitCount+1, max(maxLatency, time.Since(startTime))
		}
		return nil
	})
	return func() {
		if cancel(); <-result != nil {
			return
		}
		r.t.Logf("the slowest of %d small commits took %v", commitCount, maxLatency)
		for _, key := range keys {
			if actual, _, err := store.Get(r.ctx, key); err != nil || string(actual) != strconv.Itoa(commitCount) {
				r.t.Errorf("key %q has value %q and error %v, expected %d", key, actual, err, commitCount)
			}
		}
	}
}

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// requireMemoryBelowCap returns the highest peak of a node. It also fails if one has exited.
func (r *limitsRun) requireMemoryBelowCap() (peakMiB int) {
	for _, node := range r.Nodes {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
		match := peakMemoryPattern.FindSubmatch(status)
		if match == nil {
			r.t.Fatalf("node %d has exited: %v", node.ID, err)
		}
		kibibytes, err := strconv.Atoi(string(match[1]))
		r.requireSuccess(err)
		if peakMiB = max(peakMiB, kibibytes>>10); peakMiB > *limitsMemoryMiB {
			r.t.Fatalf("node %d has had %d MiB of resident memory, expected at most %d", node.ID, peakMiB, *limitsMemoryMiB)
		}
	}
	return peakMiB
}
