package seeds

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// A seed of TestFaultSequenceSeeds is the number of one sequence of events and gaps. The first
// shortSequenceCount seeds are all sequences of three events, and later ones have four or more.

// sequenceEvent affects the next running replica of partition 1, or with eventReturn the first absent one.
type sequenceEvent string

const (
	eventKill    sequenceEvent = "kill"
	eventStop    sequenceEvent = "stop"
	eventRestart sequenceEvent = "restart"
	eventReturn  sequenceEvent = "return"
)

var (
	sequenceEvents = []sequenceEvent{eventKill, eventStop, eventRestart, eventReturn}
	// sequenceGaps are below, at and above the dead timeout.
	sequenceGaps = []time.Duration{time.Second, 5 * time.Second, sim.SettleDuration}
)

// shortSequenceCount has two first events, since one of the others changes nothing.
const shortSequenceCount = 2 * (3 * 4) * (3 * 4)

type sequenceStep struct {
	gap   time.Duration
	event sequenceEvent
}

func decodeSequence(number uint64) []sequenceStep {
	takeDigit := func(base int) (digit uint64) {
		number, digit = number/uint64(base), number%uint64(base)
		return digit
	}
	steps := []sequenceStep{{sim.SettleDuration, sequenceEvents[takeDigit(2)]}}
	for len(steps) < 3 || number > 0 {
		if len(steps) >= 3 {
			number--
		}
		steps = append(steps, sequenceStep{sequenceGaps[takeDigit(len(sequenceGaps))], sequenceEvents[takeDigit(len(sequenceEvents))]})
	}
	return steps
}

// faultSequence is the state of one run.
type faultSequence struct {
	*sim.Script
	// runningIDs and absentIDs are the replicas of partition 1.
	runningIDs, absentIDs []uint64
	// isGradual is set while each event has followed the demotions and promotions of the previous one, with a majority running.
	isGradual bool
}

func (s *faultSequence) executeStep(step sequenceStep) {
	s.SleepFor(step.gap + s.DrawDuration(0, 20*time.Millisecond))
	switch {
	case step.event == eventReturn && len(s.absentIDs) > 0:
		s.GetMachine(s.absentIDs[0]).StartProcess()
		s.runningIDs, s.absentIDs = append(s.runningIDs, s.absentIDs[0]), s.absentIDs[1:]
	case step.event == eventReturn || len(s.runningIDs) == 0:
	case step.event == eventRestart:
		s.GetMachine(s.runningIDs[0]).CrashProcess(sim.CrashKill)
		s.GetMachine(s.runningIDs[0]).StartProcess()
		s.runningIDs = append(s.runningIDs[1:], s.runningIDs[0])
	default:
		m := s.GetMachine(s.runningIDs[0])
		if s.runningIDs, s.absentIDs = s.runningIDs[1:], append(s.absentIDs, m.ID); step.event == eventKill {
			m.CrashProcess(sim.DrawElement(s.Scheduler, sim.CrashKill, sim.CrashPowerLoss))
			break
		}
		stop := &sim.Future{}
		m.TerminateProcess(func() { stop.IsDone = true })
		s.RequireSuccess("stop", s.WaitForTask("the stop", stop))
	}
	s.isGradual = s.isGradual && step.gap == sim.SettleDuration && len(s.runningIDs) > len(s.absentIDs)
}

// isDocumentedOutage reports whether docs/failures.md lets a running majority wait: after a second event within the
// dead timeout, or after the loss of the majority, for a dead voter of four or fewer, or for two of five.
func (s *faultSequence) isDocumentedOutage() bool {
	return !s.isGradual && slices.ContainsFunc(s.runningIDs, func(id uint64) bool {
		status := s.GetReplicaStatus(1, id)
		return slices.ContainsFunc(append(status.GetLog().GetPending(), status.Route.Partition), func(partition *api.Descriptor) bool {
			absentCount := len(slices.DeleteFunc(slices.Clone(s.absentIDs), func(id uint64) bool { return !partition.HasVoter(id) }))
			return absentCount > 1 || absentCount == 1 && len(partition.Voters) < api.MaxVoterCount
		})
	})
}

func runFaultSequence(seed uint64, trace io.Writer, replicaCount uint32) sim.Result {
	config := sim.NewFiveVoterConfig()
	config.Policy, config.KeepsReceipts, config.ClampsClocks = &api.ClusterPolicy{ReplicaCount: replicaCount}, true, true
	return sim.RunScriptSeed(seed, trace, config, func(script *sim.Script) {
		s, steps := &faultSequence{Script: script, runningIDs: slices.Clone(script.LocatePartition(1).Partition.Voters), isGradual: true}, decodeSequence(seed-1)
		s.Random.Shuffle(len(s.runningIDs), func(i, j int) { s.runningIDs[i], s.runningIDs[j] = s.runningIDs[j], s.runningIDs[i] })
		s.PutValue(sim.FirstKey, "paid")
		for _, step := range steps {
			s.executeStep(step)
		}
		s.SleepFor(sim.SettleDuration)
		err := s.Store.Put(s.Control.NewTimeoutContext(sim.FailoverTimeout), []byte("b"), nil)
		switch hasMajority := len(s.runningIDs) > len(s.absentIDs); {
		case !hasMajority:
			s.Require(err != nil, "after %v, the minority %v has acknowledged a put", steps, s.runningIDs)
		case err != nil:
			s.Require(s.isDocumentedOutage(), "after %v, the majority %v does not serve: %w", steps, s.runningIDs, err)
			s.Counters["documented_outages"]++
		}
		for _, m := range s.Machines {
			m.StartProcess()
		}
		s.RequireValue(s.Store, sim.FirstKey, "paid")
	})
}

func TestFaultSequenceSeeds(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []uint32{api.ReplicaCount, api.MaxVoterCount} {
		t.Run(fmt.Sprint(replicaCount, " replicas"), func(t *testing.T) {
			run := func(seed uint64, trace io.Writer) sim.Result { return runFaultSequence(seed, trace, replicaCount) }
			runSeeds(t, run, max(*sim.SeedCount*shortSequenceCount/sim.DefaultSeedCount, 1), nil)
		})
	}
}
