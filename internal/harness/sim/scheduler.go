// Package sim runs whole clusters, with the production node and client, on one
// thread and in simulated time.
//
// Every delay, fault and random number derives from one seed, so a run replays
// exactly. Code under simulation must therefore not start goroutines, read the
// real clock or let the order of a map affect its output. A simulation is not
// safe for concurrent use, but separate simulations share nothing.
//
// To run many seeds, to print the trace of one, and to test the simulator against
// planted bugs:
//
//	go test ./internal/harness/sim -run TestSeeds -sim.first-seed 1 -sim.seed-count 100000 -timeout 0 -v
//	go test ./internal/harness/sim -run TestSeeds -sim.first-seed 42 -sim.seed-count 1 -sim.trace -v
//	go test ./internal/harness/sim -run TestSimulatorFindsPlantedBugs -sim.planted-bugs -v
package sim

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"time"
)

// defaultMaxEventCount ends a run that is in a livelock. An average run has about
// 15,000 events.
const defaultMaxEventCount = 10_000_000

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// scheduler owns the simulated time, the random source and the result of a run.
type scheduler struct {
	now    time.Duration
	random *rand.Rand
	events eventHeap
	// eventCount is the number of events ever scheduled.
	eventCount, maxEventCount uint64

	// trace receives a line for each observed action. It may be nil, and has no
	// effect on the run.
	trace io.Writer
	// traceHash covers the time and content of every message and log record.
	traceHash uint32
	// counters holds event counts by name.
	counters map[string]uint64
	// failure is the first violated requirement. It ends the run.
	failure error
}

func newScheduler(seed uint64, trace io.Writer) *scheduler {
	return &scheduler{random: rand.New(rand.NewPCG(seed, 0)), maxEventCount: defaultMaxEventCount, trace: trace, counters: map[string]uint64{}}
}

// schedule runs callback after delay. Events of equal time run in the order of
// the calls.
func (s *scheduler) schedule(delay time.Duration, callback func()) {
	s.eventCount++
	if s.eventCount > s.maxEventCount {
		s.reportFailure("livelock: more than %d events", s.maxEventCount)
	}
	heap.Push(&s.events, &event{s.now + max(delay, 0), s.eventCount, callback})
}

// runEvents runs events until isDone returns true or a failure is reported.
func (s *scheduler) runEvents(isDone func() bool) {
	for s.failure == nil && !isDone() {
		next := heap.Pop(&s.events).(*event)
		s.now = next.time
		next.callback()
	}
}

func (s *scheduler) reportFailure(format string, arguments ...any) {
	if s.failure == nil {
		s.failure = fmt.Errorf("at %v: %w", s.now, fmt.Errorf(format, arguments...))
	}
}

func (s *scheduler) writeTrace(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// recordFault counts and traces an injected fault.
func (s *scheduler) recordFault(name, format string, arguments ...any) {
	s.counters["fault_"+name]++
	s.writeTrace("FAULT %s: %s", name, fmt.Sprintf(format, arguments...))
}

func (s *scheduler) updateTraceHash(data []byte) {
	var timeBytes [8]byte
	binary.BigEndian.PutUint64(timeBytes[:], uint64(s.now))
	s.traceHash = crc32.Update(crc32.Update(s.traceHash, castagnoliTable, timeBytes[:]), castagnoliTable, data)
}

// drawBool returns true with the given probability.
func (s *scheduler) drawBool(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// drawInt returns a uniformly distributed number in [low, high].
func (s *scheduler) drawInt(low, high int) int { return low + s.random.IntN(high-low+1) }

// drawDuration returns a uniformly distributed duration in [low, high].
func (s *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low+1)))
}

func drawElement[T any](s *scheduler, elements ...T) T {
	return elements[s.random.IntN(len(elements))]
}

type event struct {
	time     time.Duration
	sequence uint64
	callback func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)   { *h = append(*h, x.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].sequence < h[j].sequence
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
