package sim

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

var plantedCutBugs = []plantedBug{
	{"a snapshot without a cut", "txn/cut_pin.go", []replacement{{"if bounds == nil ||", "if true ||"}}},
	{"a cut that holds no commit", "txn/cut_hold.go", []replacement{{"if len(barriers.active) == 0 {\n\t\tbarriers.admittedCount++", "if true {"}}},
}

// commitChain holds the keys of commits that each began after the previous one was acknowledged.
type commitChain struct{ keys [][]byte }

// runSnapshotOrderSeed requires each snapshot to hold a prefix of each chain, under skewed clocks.
func runSnapshotOrderSeed(seed uint64, trace io.Writer) result {
	return runScenario(seed, trace, func(c *cluster) {
		r := &randomRun{injector: &injector{cluster: c}, hasOnlyPlannedSwitches: c.drawBool(0.3)}
		r.drawWorkload()
		// With one client, no fault removes it.
		r.workloadConfig.WorkerCount = 1
		r.startNodes(r.drawClusterConfig())
		r.connectClients()
		r.workloadConfig.WorkerCount = 0
		maxSkew := drawElement(r.scheduler, 20*time.Millisecond, time.Second, time.Hour)
		for _, m := range r.machines {
			m.clockOffset = r.drawDuration(0, maxSkew)
		}
		chains := []*commitChain{{}, {}}
		var workers []*future
		for index, chain := range chains {
			workers = append(workers,
				r.workloadHosts[0].startTask(func() error { return r.extendChain(chain, index) }),
				r.workloadHosts[0].startTask(func() error { return r.checkChainsRepeatedly(chains) }))
		}
		r.runWorkloadUnderFaults()
		for _, worker := range workers {
			r.requireSuccess("run a worker", r.waitForTask("a worker", worker))
		}
		r.requireSuccess("scan after the faults", r.waitForTask("the last scan", r.workloadHosts[0].startTask(func() error {
			return r.checkChains(chains, &api.Descriptor{}, livenessTimeout)
		})))
	})
}

func (r *randomRun) extendChain(chain *commitChain, chainIndex int) error {
	for r.now < r.endTime {
		key := fmt.Appendf(nil, "%s/%d/%d", drawElement(r.scheduler, r.operator.splitKeys...), chainIndex, len(chain.keys))
		chain.keys = append(chain.keys, key)
		operations := []client.Operation{client.Put(key, nil)}
		// The second partition may be outside a snapshot's range, and still decide the timestamp.
		if r.drawBool(0.5) {
			operations = append(operations, client.Put(fmt.Appendf(nil, "%s/%d", drawElement(r.scheduler, r.operator.splitKeys...), chainIndex), nil))
		}
		for isCommitted := false; !isCommitted && r.now < r.endTime; {
			isCommitted = r.clients[0].Apply(r.workloadHosts[0].newTimeoutContext(time.Second), operations...) == nil
			_ = r.workloadHosts[0].Sleep(r.workloadHosts[0].ctx, r.drawDuration(0, 4*time.Millisecond)) // The context does not end.
		}
	}
	return nil
}

func (r *randomRun) checkChainsRepeatedly(chains []*commitChain) error {
	for h := r.workloadHosts[0]; r.now < r.endTime; {
		bounds := &api.Descriptor{}
		if r.drawBool(0.6) {
			keys := [][]byte{drawElement(r.scheduler, r.operator.splitKeys...), drawElement(r.scheduler, r.operator.splitKeys...)}
			slices.SortFunc(keys, bytes.Compare)
			bounds.Start, bounds.End = keys[0], drawElement(r.scheduler, keys[1], nil)
		}
		if r.checkChains(chains, bounds, time.Second) == nil {
			r.counters["ordered_snapshots"]++
		}
		_ = h.Sleep(h.ctx, r.drawDuration(0, 100*time.Millisecond)) // h.ctx does not end.
	}
	return nil
}

// checkChains ends the run on a wrong order, and returns the error of a read.
func (r *randomRun) checkChains(chains []*commitChain, bounds *api.Descriptor, timeout time.Duration) error {
	ctx := r.workloadHosts[0].newTimeoutContext(timeout)
	snapshot, err := r.clients[0].OpenSnapshot(ctx, bounds.Start, bounds.End)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	isPresent := map[string]bool{}
	for row, err := range snapshot.Scan(ctx, bounds.Start, bounds.End) {
		if err != nil {
			return err
		}
		isPresent[string(row.Key)] = true
	}
	for _, chain := range chains {
		var missingKey []byte
		for _, key := range chain.keys {
			r.require(missingKey == nil || !isPresent[string(key)], "a snapshot has %q, but not the earlier commit of %q", key, missingKey)
			if bounds.ContainsKey(key) && !isPresent[string(key)] {
				missingKey = key
			}
		}
	}
	return nil
}

func TestSnapshotOrderSeeds(t *testing.T) {
	runSeeds(t, runSnapshotOrderSeed, *seedCount/3, []string{"ordered_snapshots", "completed_split", "takeovers_planned", "takeovers_unplanned"})
}

// openSnapshotsUntil opens snapshots of all keys without a pause, and returns their number.
func (s *script) openSnapshotsUntil(endTime time.Duration) (count int, err error) {
	for ; s.now < endTime; count++ {
		snapshot, err := s.store.OpenSnapshot(s.newContext(), nil, nil)
		if err != nil {
			return count, err
		}
		snapshot.Close()
	}
	return count, nil
}

func TestOverlappingCutsStarveNeitherCommitsNorEachOther(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 2, func(s *script) {
		endTime := s.now + 2*time.Second
		var readers []*future
		for range 30 {
			readers = append(readers, s.control.startTask(func() error {
				count, err := s.openSnapshotsUntil(endTime)
				s.require(count >= 5, "a reader opened %d snapshots, expected at least 5", count)
				return err
			}))
		}
		for s.now < endTime {
			s.requireMaxDuration("a payment", 100*time.Millisecond, func() {
				s.requireSuccess("pay", s.store.Apply(s.newContext(), client.Add(firstKey, -1), client.Add(secondKey, 1)))
			})
		}
		for _, reader := range readers {
			s.requireSuccess("open snapshots", s.waitForTask("a reader", reader))
		}
	})
}

func TestLostReleaseDelaysCommitsBrieflyAndRepeatsTheCut(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.advanceSecondClock()
		releases := s.network.addFilter(true, func(p *packet) bool {
			message, _ := p.message.(*peerpb.PeerMessage)
			return message.GetCall().GetRequest().GetCut().GetStep() == api.CutStep_CUT_STEP_RELEASE
		})
		var snapshot *client.Snapshot
		opening := s.control.startTask(func() (err error) {
			snapshot, err = s.store.OpenSnapshot(s.newContext(), nil, nil)
			return err
		})
		s.sleepFor(50 * time.Millisecond)
		s.putValue(secondKey, "new")
		s.requireMaxDuration("a commit on the held partition", 150*time.Millisecond, func() { s.putValue(firstKey, "new") })
		s.require(!opening.isDone, "the snapshot is open, expected it to wait for the release")
		s.network.removeFilter(releases)
		s.requireSuccess("open a snapshot", s.waitForTask("OpenSnapshot", opening))
		defer snapshot.Close()
		s.requireValue(snapshot, firstKey, "new")
		s.requireValue(snapshot, secondKey, "new")
	})
}

func TestCutIncludesAcknowledgedCommitWhoseTimestampComesFromOutsideItsRange(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		childKey := []byte("g")
		s.splitAtKey(childKey)
		// Calls between the leaders of one node pass no filter.
		s.transferLeader(3, 3)
		s.advanceSecondClock()
		outcomes := s.network.addFilter(true, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetFinish() != nil
		})
		delayed := s.network.addFilter(true, func(p *packet) bool {
			message, _ := p.message.(*peerpb.PeerMessage)
			return message.GetCall().GetRequest().GetCut() != nil
		})
		var snapshot *client.Snapshot
		opening := s.control.startTask(func() (err error) {
			snapshot, err = s.store.OpenSnapshot(s.newContext(), nil, []byte("m"))
			return err
		})
		s.sleepFor(100 * time.Millisecond)
		s.requireSuccess("pay", s.store.Apply(s.newContext(), client.Put(firstKey, []byte("new")), client.Put(secondKey, []byte("new"))))
		s.putValue(childKey, "new")
		s.network.removeFilter(delayed)
		s.requireSuccess("open a snapshot", s.waitForTask("OpenSnapshot", opening))
		defer snapshot.Close()
		s.network.removeFilter(outcomes)
		s.requireValue(snapshot, childKey, "new")
		s.requireValue(snapshot, firstKey, "new")
	})
}
