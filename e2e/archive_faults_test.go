package e2e

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

var (
	archiveSeed       = flag.Uint64("archive-seed", 1, "seed of the archive's faults")
	archiveRoundCount = flag.Int("archive-rounds", 1, "how often each fault of the archive is injected")
)

// faultsPerCluster keeps one run short.
const faultsPerCluster = 3

// recordedInstant follows one commit.
type recordedInstant struct {
	instant
	timestamp int64
	// isPromised is set if the cluster has reported it as restorable, and no later fault has deleted its objects.
	isPromised bool
}

// archiveRun makes one commit at a time, so that it knows the rows of every instant.
type archiveRun struct {
	*testCluster
	random      *rand.Rand
	destination string
	instants    []recordedInstant
}

var archiveFaults = map[string]func(r *archiveRun){
	"coordinator failure": func(r *archiveRun) {
		r.requireSameBase(func() {
			nodeID := r.locatePartition(api.MetadataPartitionID).LeaderId
			r.requireSuccess(r.Kill(nodeID))
			r.payAndArchive()
			r.restartNodes(nodeID)
		})
	},
	"crash of all nodes": func(r *archiveRun) {
		r.requireSameBase(func() {
			r.pay()
			r.restartAllNodes()
		})
	},
	"volume rollback": func(r *archiveRun) { r.rollBackVolumes(r.payAndArchive) },
	"volume rollback over a base copy": func(r *archiveRun) {
		r.rollBackVolumes(func() {
			r.runArchiveCommand("start", r.destination, "--new-base")
			r.payAndArchive()
		})
	},
	"loss of a majority": func(r *archiveRun) {
		r.moveLeadersToNode1()
		r.requireSuccess(r.Kill(1))
		r.payAndArchive()
		r.recoverFromNode1()
	},
	// The rows become those of a metadata partition that resumes from an old replica, beside intact data partitions.
	"metadata rollback": func(r *archiveRun) {
		earlier := map[string]proto.Message{admin.ArchiveKey: &api.ArchiveRecord{}, admin.ArchiveProgressKey: &api.ArchiveProgress{}}
		for key, message := range earlier {
			r.requireSuccess(r.admin.ReadMessage(r.ctx, key, message))
		}
		r.runArchiveCommand("start", r.destination, "--new-base")
		for key, message := range earlier {
			stored := proto.Clone(message)
			r.requireSuccess(r.admin.UpdateMessage(r.ctx, key, stored, func() error { return proto.Unmarshal(api.MustMarshal(message), stored) }))
		}
	},
	"lost object": func(r *archiveRun) {
		patterns := []string{"generation", "manifests", "base/0", "log/1/*"}
		r.loseObject(patterns[r.random.IntN(len(patterns))])
	},
	"fast clock": func(r *archiveRun) {
		r.runArchiveCommand("start", r.destination, "--new-base")
		r.requireSameBase(func() { r.withLeaderClock(31*24*time.Hour, func(uint64) { r.payAndArchive() }) })
	},
	"slow clock during an outage": func(r *archiveRun) {
		r.requireSameBase(func() {
			r.withLeaderClock(-25*time.Hour, func(leaderID uint64) {
				r.requireSuccess(os.Rename(r.destination, r.destination+".unmounted"))
				outageTime := time.Now()
				r.pay()
				time.Sleep(2 * time.Second)
				r.requireLag(leaderID, time.Since(outageTime)-time.Second)
				r.requireSuccess(os.Rename(r.destination+".unmounted", r.destination))
				r.payAndArchive()
			})
		})
	},
}

func TestArchiveRestoresOnlyRecordedInstantsUnderFaults(t *testing.T) {
	t.Parallel()
	random, names := rand.New(rand.NewPCG(*archiveSeed, 0)), slices.Repeat(slices.Sorted(maps.Keys(archiveFaults)), *archiveRoundCount)
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for faults := range slices.Chunk(names, faultsPerCluster) {
		seed := random.Uint64()
		t.Run(fmt.Sprint(faults), func(t *testing.T) {
			r, target := startArchiveRun(t, seed)
			for _, name := range faults {
				t.Logf("seed %d injects: %s", *archiveSeed, name)
				archiveFaults[name](r)
				r.payAndArchive()
				r.waitUntilHealthy()
				r.requireLatestInstant(target)
			}
			r.requireRecordedInstants(target)
		})
	}
}

// startArchiveRun marks t as parallel, and also returns a cluster for the restores.
func startArchiveRun(t *testing.T, seed uint64) (*archiveRun, *testCluster) {
	t.Parallel()
	// The short retention makes the cluster refuse the transactions of a slow clock, as an old cluster does.
	options := localcluster.Options{SplitKeys: []string{"m"}, ServerArguments: []string{"--retention=5s"}}
	r := &archiveRun{testCluster: startLocalCluster(t.Context(), t, 2*testTimeout, options), random: rand.New(rand.NewPCG(seed, 0)), destination: filepath.Join(t.TempDir(), "archive")}
	r.attachToCluster()
	target := startLocalCluster(t.Context(), t, 2*testTimeout, localcluster.Options{NodeCount: 1})
	target.attachToCluster()
	r.runArchiveCommand("start", r.destination, "--keep", "720h")
	r.payAndArchive()
	return r, target
}

// pay commits on both partitions. Its additions make a mix of two histories differ from each of them.
func (r *archiveRun) pay() {
	amount := 1 + r.random.Int64N(1000)
	ledgerKey := fmt.Appendf(nil, "ledger/%d", len(r.instants))
	r.requireSuccess(r.store.Apply(r.ctx, client.Add([]byte("alice"), -amount), client.Add([]byte("zoe"), amount), client.Insert(ledgerKey, nil)))
	captured := r.captureInstant()
	asOf, err := time.Parse(time.RFC3339Nano, captured.asOf)
	r.requireSuccess(err)
	r.instants = append(r.instants, recordedInstant{instant: captured, timestamp: asOf.UnixNano()})
}

func (r *archiveRun) payAndArchive() {
	r.pay()
	last := &r.instants[len(r.instants)-1]
	r.waitUntilArchived(time.Unix(0, last.timestamp))
	base := r.getStatus().GetLastBase()
	last.isPromised = base != nil && base.Timestamp <= last.timestamp
}

func (r *archiveRun) getStatus() *admin.BackupStatus {
	status, err := r.admin.WithMetadataTimeout(0).GetBackupStatus(r.ctx)
	r.requireSuccess(err)
	return status
}

// requireSameBase is for the faults that must cost no base copy, and no instant.
func (r *archiveRun) requireSameBase(inject func()) {
	generationID, firstIndex := r.getStatus().Record.Generation.Id, len(r.instants)
	inject()
	r.payAndArchive()
	require.Equal(r.t, generationID, r.getStatus().Record.Generation.GetId(), "generation after the fault")
	for index := firstIndex; index < len(r.instants); index++ {
		r.instants[index].isPromised = true
	}
}

func (r *archiveRun) rollBackVolumes(makeLostHistory func()) {
	r.requireSuccess(r.Stop())
	copies := []string{r.copyStoppedNode(1), r.copyStoppedNode(2), r.copyStoppedNode(3)}
	r.restartNodes(1, 2, 3)
	makeLostHistory()
	r.requireSuccess(r.Stop())
	for index, directory := range copies {
		r.replaceDataDirectory(uint64(index+1), directory)
		r.confirmCopy(uint64(index + 1))
	}
	r.restartNodes(1, 2, 3)
}

// loseObject returns once the cluster has withdrawn its report of a restorable generation.
func (r *archiveRun) loseObject(pattern string) {
	generationID := r.getStatus().Record.Generation.Id
	r.requireSuccess(os.Rename(listFiles(r.t, filepath.Join(r.destination, fmt.Sprintf("%019d", generationID)), pattern)[0], filepath.Join(r.t.TempDir(), "lost")))
	for index := range r.instants {
		r.instants[index].isPromised = r.instants[index].isPromised && r.instants[index].timestamp < generationID
	}
	r.waitUntil("the cluster notices the loss of "+pattern, func() bool { return r.getStatus().GetLastBase().GetGenerationId() != generationID })
}

// withLeaderClock calls body without an offset where none can be set.
func (r *archiveRun) withLeaderClock(offset time.Duration, body func(leaderID uint64)) {
	leaderID := r.locatePartition(api.MetadataPartitionID).LeaderId
	if err := r.setClockOffset(leaderID, offset); err != nil {
		r.t.Logf("the clock of node %d stays right: %v", leaderID, err)
	} else {
		defer func() { r.requireSuccess(r.setClockOffset(leaderID, 0)) }()
	}
	body(leaderID)
}

// requireLag accepts a node that has lost the leadership, and so the metric.
func (r *archiveRun) requireLag(nodeID uint64, minLag time.Duration) {
	_, page := r.fetchPage(nodeID, "/metrics")
	if match := regexp.MustCompile(`\nhandoffdb_archive_lag_seconds (\S+)`).FindStringSubmatch(page); match != nil {
		lag, err := strconv.ParseFloat(match[1], 64)
		r.requireSuccess(err)
		require.GreaterOrEqual(r.t, lag, minLag.Seconds(), "metric of the lag")
	}
	require.GreaterOrEqual(r.t, r.runArchiveCommand("status", r.destination).LagSeconds, minLag.Seconds(), "lag in the status")
}

func (r *archiveRun) planRestore(timestamp int64) (*archive.Plan, error) {
	opened, err := archive.Open(r.ctx, &api.ArchiveLocation{Destination: r.destination}, "")
	r.requireSuccess(err)
	return opened.PlanRestore(r.ctx, timestamp)
}

// requireLatestInstant checks what a restore without --as-of gets, once the last commit is reported as restorable.
func (r *archiveRun) requireLatestInstant(target *testCluster) {
	plan, err := r.planRestore(0)
	r.requireSuccess(err)
	last := r.instants[len(r.instants)-1]
	require.GreaterOrEqual(r.t, plan.Timestamp, last.timestamp, "latest restorable timestamp")
	target.requireInstant(r.destination, instant{archive.FormatTimestamp(plan.Timestamp), last.rows})
}

// requireRecordedInstants lets the archive refuse only what was not promised.
func (r *archiveRun) requireRecordedInstants(target *testCluster) {
	for _, recorded := range r.instants {
		if recorded.isPromised || r.newCommand("backup", "verify", r.destination, "--as-of", recorded.asOf).Run() == nil {
			target.requireInstant(r.destination, recorded.instant)
		}
	}
}
