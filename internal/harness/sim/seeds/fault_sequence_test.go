package seeds

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// A seed of TestFaultSequenceSeeds is the number of one sequence of events and gaps, the shortest ones first.
// After the sequence, the absent nodes return, those of one event at a time. Each of these states is checked.

// sequenceEvent affects the next running replica of partition 1, or with eventReturn the first absent nodes.
type sequenceEvent string

const (
	eventKill       sequenceEvent = "kill"
	eventStop       sequenceEvent = "stop"
	eventRestart    sequenceEvent = "restart"
	eventReturn     sequenceEvent = "return"
	eventZoneLoss   sequenceEvent = "zone loss"
	eventZoneStop   sequenceEvent = "zone stop"
	eventRegionLoss sequenceEvent = "region loss"
	eventMove       sequenceEvent = "move"
	eventResize     sequenceEvent = "resize"
)

func (e sequenceEvent) isChange() bool { return e == eventMove || e == eventResize }

func (e sequenceEvent) isStop() bool { return e == eventStop || e == eventZoneStop }

func (e sequenceEvent) leavesNodesAbsent() bool {
	return !e.isChange() && e != eventRestart && e != eventReturn
}

// sequenceLayout is a cluster, and the sequences that run on it.
type sequenceLayout struct {
	name                string
	zones               []string
	firstEvents, events []sequenceEvent
	gaps                []time.Duration
	// minLength is the length of the sequences that run by default.
	minLength int
}

var (
	// sequenceGaps are below the timeout of the failure detector, and below, at and above the dead timeout.
	// After a change, the gap 0 ends at one of its log entries.
	sequenceGaps = []time.Duration{0, time.Second, 5 * time.Second, sim.SettleDuration}
	zoneEvents   = []sequenceEvent{eventKill, eventStop, eventRestart, eventZoneLoss, eventZoneStop, eventMove, eventResize}
	regionEvents = append(slices.Clone(zoneEvents), eventRegionLoss)

	sequenceLayouts = []sequenceLayout{
		{"no zones", make([]string, 5), []sequenceEvent{eventKill, eventStop}, []sequenceEvent{eventKill, eventStop, eventRestart, eventReturn}, sequenceGaps[1:], 3},
		{"three zones", []string{"a", "b", "c", "a", "b", "c"}, zoneEvents, zoneEvents, sequenceGaps, 2},
		{"five zones", []string{"a/1", "b/1", "c/1", "a/2", "b/2", "a/1"}, regionEvents, regionEvents, sequenceGaps, 2},
	}
)

type sequenceStep struct {
	gap   time.Duration
	event sequenceEvent
}

func (s sequenceStep) String() string { return fmt.Sprintf("(%v, %s)", s.gap, s.event) }

// listSequences omits the long gaps after a first event that has ended by then.
func (l *sequenceLayout) listSequences(length int) (sequences [][]sequenceStep) {
	if length == 1 {
		for _, event := range l.firstEvents {
			sequences = append(sequences, []sequenceStep{{2 * time.Second, event}})
		}
		return sequences
	}
	prefixes := l.listSequences(length - 1)
	for _, event := range l.events {
		for _, gap := range l.gaps {
			for _, prefix := range prefixes {
				if length > 2 || gap == 0 || prefix[0].event.leavesNodesAbsent() {
					sequences = append(sequences, append(slices.Clone(prefix), sequenceStep{gap, event}))
				}
			}
		}
	}
	// A range of seeds is then a sample of all events and gaps.
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(sequences), func(i, j int) { sequences[i], sequences[j] = sequences[j], sequences[i] })
	return sequences
}

// sequenceRecord is an event that has started or ended processes.
type sequenceRecord struct {
	event   sequenceEvent
	nodeIDs []uint64
	// startTime and endTime differ for a stop.
	startTime, endTime time.Duration
}

// faultSequence is the state of one run.
type faultSequence struct {
	*sim.Script
	steps []sequenceStep
	// targetIDs is the order in which the events affect the initial replicas of partition 1.
	targetIDs []uint64
	records   []sequenceRecord
	// absentGroups holds the absent nodes, by the event that has ended their processes.
	absentGroups [][]uint64
	// destinationIDs are those of the moves.
	destinationIDs []uint64
	hasControllers bool
}

func (s *faultSequence) isRunning(nodeID uint64) bool { return s.GetMachine(nodeID).Process != nil }

func (s *faultSequence) getZone(nodeID uint64) string { return s.GetMachine(nodeID).Config.Node.Zone }

// listAffectedNodes returns the running nodes that event affects together with targetID.
func (s *faultSequence) listAffectedNodes(event sequenceEvent, targetID uint64) (nodeIDs []uint64) {
	for _, m := range s.Machines {
		isInZone := (event == eventZoneLoss || event == eventZoneStop) && s.getZone(m.ID) == s.getZone(targetID)
		isInRegion := event == eventRegionLoss && api.GetRegion(s.getZone(m.ID)) == api.GetRegion(s.getZone(targetID))
		if s.isRunning(m.ID) && (m.ID == targetID || isInZone || isInRegion) {
			nodeIDs = append(nodeIDs, m.ID)
		}
	}
	return nodeIDs
}

func (s *faultSequence) executeEvent(event sequenceEvent) {
	index := slices.IndexFunc(s.targetIDs, s.isRunning)
	switch {
	case event == eventReturn:
		s.returnNodes(0)
	case index < 0:
	case event == eventResize:
		s.startResize()
	case event == eventMove:
		s.startMove(s.targetIDs[index])
	default:
		targetID := s.targetIDs[index]
		s.targetIDs = append(slices.Delete(s.targetIDs, index, index+1), targetID)
		s.endProcesses(event, s.listAffectedNodes(event, targetID))
	}
}

func (s *faultSequence) endProcesses(event sequenceEvent, nodeIDs []uint64) {
	startTime := s.Now
	var stops []*sim.Future
	for _, id := range nodeIDs {
		if stop := (&sim.Future{}); event.isStop() {
			stops = append(stops, stop)
			s.GetMachine(id).TerminateProcess(func() { stop.IsDone = true })
		} else {
			s.GetMachine(id).CrashProcess(sim.DrawElement(s.Scheduler, sim.CrashKill, sim.CrashPowerLoss))
		}
	}
	s.WaitForAll("the stop", stops)
	if s.records = append(s.records, sequenceRecord{event, nodeIDs, startTime, s.Now}); event == eventRestart {
		s.GetMachine(nodeIDs[0]).StartProcess()
	} else {
		s.absentGroups = append(s.absentGroups, nodeIDs)
	}
}

func (s *faultSequence) returnNodes(groupIndex int) {
	if len(s.absentGroups) == 0 {
		return
	}
	nodeIDs := s.absentGroups[groupIndex]
	s.absentGroups, s.records = slices.Delete(s.absentGroups, groupIndex, groupIndex+1), append(s.records, sequenceRecord{eventReturn, nodeIDs, s.Now, s.Now})
	for _, id := range nodeIDs {
		s.GetMachine(id).StartProcess()
	}
}

// startMove moves a replica of partition 1 within its region, preferably that on targetID. The leader may refuse that.
func (s *faultSequence) startMove(targetID uint64) {
	partition := s.getReplicaStates(1).newest
	for _, sourceID := range append([]uint64{targetID}, partition.Voters...) {
		for _, id := range s.listAffectedNodes(eventRegionLoss, sourceID) {
			if partition.HasReplica(sourceID) && !partition.HasReplica(id) && s.keepsZonesApart(partition, sourceID, id) {
				s.destinationIDs = append(s.destinationIDs, id)
				s.Control.Go(func() { _, _ = s.Admin.MoveReplica(s.Control.NewTimeoutContext(time.Second), 1, sourceID, id) })
				return
			}
		}
	}
}

func (s *faultSequence) keepsZonesApart(partition *api.Descriptor, sourceID, destinationID uint64) bool {
	zone := s.getZone(destinationID)
	return zone == s.getZone(sourceID) || partition.CountReplicas(func(id uint64) bool { return s.getZone(id) == zone }) == 0
}

// startResize changes the policy to the other replica count, as soon as the metadata partition serves.
func (s *faultSequence) startResize() {
	s.ReplicaCount = api.ReplicaCount + api.MaxVoterCount - s.ReplicaCount
	if !s.hasControllers {
		s.hasControllers = true
		s.StartControllers(placement.DefaultSettings())
	}
	s.Control.Go(func() {
		for {
			if _, err := s.Admin.UpdatePolicy(s.NewContext(), func(policy *api.ClusterPolicy) { policy.ReplicaCount = uint32(s.ReplicaCount) }); err == nil {
				return
			}
			s.SleepFor(time.Second)
		}
	})
}

// waitForChangeEntries returns once the replicas have logged a random part of the change, or after 3 s.
func (s *faultSequence) waitForChangeEntries(change sequenceEvent) {
	// A move logs up to 4 entries on each of up to 6 replicas, and a resize as many in each of two partitions.
	maxEntryCount := map[sequenceEvent]int{eventMove: 4 * s.ReplicaCount, eventResize: 32}[change]
	expected := s.StepCounts[sim.StepConfigurationEntry] + uint64(s.DrawInt(1, maxEntryCount))
	for deadline := s.Now + 3*time.Second; s.StepCounts[sim.StepConfigurationEntry] < expected && s.Now < deadline; {
		s.SleepFor(time.Millisecond)
	}
}

// checkPartitions requires of each partition that it serves exactly if a majority runs, apart from documentedOutages.
func (s *faultSequence) checkPartitions() {
	s.SleepFor(sim.SettleDuration)
	ctx := s.Control.NewTimeoutContext(sim.FailoverTimeout)
	writes := map[uint64]*sim.Future{
		1: s.Control.StartTask(func() error { return s.Store.Put(ctx, []byte("b"), nil) }),
		2: s.Control.StartTask(func() error { return s.Store.Put(ctx, []byte("y"), nil) }),
		api.MetadataPartitionID: s.Control.StartTask(func() error {
			_, err := s.Admin.AllocatePartitionID(ctx)
			return err
		}),
	}
	partitionIDs, errs := slices.Sorted(maps.Keys(writes)), map[uint64]error{}
	for _, id := range partitionIDs {
		errs[id] = s.WaitForTask("a write", writes[id])
	}
	overview, err := s.Admin.GetOverview(s.NewContext(), &api.GetNodeStatus{})
	for _, id := range partitionIDs {
		state := s.getReplicaStates(id)
		state.isMetadataServing = errs[api.MetadataPartitionID] == nil
		s.checkPartition(state, errs[id])
		s.Require(err != nil || errs[id] == nil || !isListedAsServing(overview, id), "after %v, partition %d is listed as serving, but its write has failed: %w", s.steps, id, errs[id])
	}
}

func (s *faultSequence) checkPartition(state *replicaStates, writeErr error) {
	hasMajority := func(nodeIDs []uint64) bool { return 2*len(s.listAbsentNodes(nodeIDs)) < len(nodeIDs) }
	start, end := s.listStartAndEnd(state.newest)
	description := fmt.Sprintf("after %v, with the absent nodes %v, partition {%v}", s.steps, s.absentGroups, state.newest)
	switch {
	case writeErr == nil:
		// The source and the destination of a move both count as copies.
		s.Require(2*state.newest.CountReplicas(s.isRunning) > min(len(start), len(end)), "%s has acknowledged a write on a minority", description)
	case len(s.records) <= 1:
		s.Require(false, "%s has not tolerated one event: %w", description, writeErr)
	case hasMajority(start) && hasMajority(end):
		s.Require(!s.isCoveredByZoneUpgrade(state.newest), "%s has not tolerated one crash beside a stop: %w", description, writeErr)
		index := slices.IndexFunc(documentedOutages, func(outage documentedOutage) bool { return outage.isMatch(s, state) })
		s.Require(index >= 0, "%s does not serve, although a majority runs: %w", description, writeErr)
		s.Counters["documented_outage_"+documentedOutages[index].name]++
	}
}

// listStartAndEnd returns the replicas before and after the change in progress.
func (s *faultSequence) listStartAndEnd(partition *api.Descriptor) (start, end []uint64) {
	isAdded := func(id uint64) bool {
		isDestination := partition.GetLeaving() != 0 && slices.Contains(s.destinationIDs, id)
		return !partition.IsLeaving(id) && (isDestination || partition.IsResized(id))
	}
	return slices.DeleteFunc(partition.ListReplicas(), isAdded), slices.DeleteFunc(partition.ListReplicas(), partition.IsLeaving)
}

func (s *faultSequence) listAbsentNodes(nodeIDs []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(nodeIDs), s.isRunning)
}

func runFaultSequence(seed uint64, trace io.Writer, layout *sequenceLayout, replicaCount uint32, steps []sequenceStep) sim.Result {
	config := sim.NewScriptConfig()
	config.NodeCount, config.Policy, config.KeepsReceipts, config.ClampsClocks = len(layout.zones), &api.ClusterPolicy{ReplicaCount: replicaCount}, true, true
	config.Zones = map[uint64]string{}
	for index, zone := range layout.zones {
		config.Zones[uint64(index+1)] = zone
	}
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		c.StartNodes(config)
		c.WaitUntilHealthy()
		script := &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}
		s := &faultSequence{Script: script, steps: steps, targetIDs: slices.Clone(script.LocatePartition(1).Partition.Voters)}
		s.Random.Shuffle(len(s.targetIDs), func(i, j int) { s.targetIDs[i], s.targetIDs[j] = s.targetIDs[j], s.targetIDs[i] })
		s.PutValue(sim.FirstKey, "paid")
		for index, step := range steps {
			if step.gap == 0 && steps[index-1].event.isChange() {
				s.waitForChangeEntries(steps[index-1].event)
			} else {
				s.SleepFor(step.gap + s.DrawDuration(0, 20*time.Millisecond))
			}
			s.executeEvent(step.event)
		}
		for s.checkPartitions(); len(s.absentGroups) > 1; s.checkPartitions() {
			s.returnNodes(s.DrawInt(0, len(s.absentGroups)-1))
		}
		s.returnNodes(0)
		s.RequireValue(s.Store, sim.FirstKey, "paid")
		c.WaitUntilConverged()
	})
}

func TestFaultSequenceSeeds(t *testing.T) {
	t.Parallel()
	for _, layout := range sequenceLayouts {
		sequences := layout.listSequences(layout.minLength)
		seedCount := max(*sim.SeedCount*uint64(len(sequences))/sim.DefaultSeedCount, 1)
		for length := layout.minLength + 1; uint64(len(sequences)) < *sim.FirstSeed+seedCount-1; length++ {
			sequences = append(sequences, layout.listSequences(length)...)
		}
		for _, replicaCount := range []uint32{api.ReplicaCount, api.MaxVoterCount} {
			t.Run(fmt.Sprintf("%d replicas, %s", replicaCount, layout.name), func(t *testing.T) {
				runSeeds(t, func(seed uint64, trace io.Writer) sim.Result {
					return runFaultSequence(seed, trace, &layout, replicaCount, sequences[seed-1])
				}, seedCount, nil)
			})
		}
	}
}
