// Package sim runs whole clusters, with the production node and client, on one
// thread and in simulated time.
//
// Every delay, fault and random number derives from one seed, so a run replays
// exactly. Code under simulation must therefore not start goroutines, read the
// real clock or let the order of a map affect its output. A simulation is not
// safe for concurrent use, but separate simulations share nothing.
//
// The subpackages hold the tests: seeds has the random scenarios and the planted
// bugs, and the others have the scripts of one subsystem each, which start with
// RunScript. docs/testing.md lists the commands.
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

// Scheduler owns the simulated time, the random source and the result of a run.
type Scheduler struct {
	Now    time.Duration
	Random *rand.Rand
	events eventHeap
	// EventCount is the number of events ever scheduled.
	EventCount, MaxEventCount uint64

	// trace receives a line for each observed action. It may be nil, and has no
	// effect on the run.
	trace io.Writer
	// traceHash covers the time and content of every message and log record.
	traceHash uint32
	// Counters holds event counts by name.
	Counters map[string]uint64
	// failure is the first violated requirement. It ends the run.
	failure error
}

func newScheduler(seed uint64, trace io.Writer) *Scheduler {
	return &Scheduler{Random: rand.New(rand.NewPCG(seed, 0)), MaxEventCount: defaultMaxEventCount, trace: trace, Counters: map[string]uint64{}}
}

// Schedule runs callback after delay. Events of equal time run in the order of
// the calls.
func (s *Scheduler) Schedule(delay time.Duration, callback func()) {
	s.EventCount++
	if s.EventCount > s.MaxEventCount {
		s.ReportFailure("livelock: more than %d events", s.MaxEventCount)
	}
	heap.Push(&s.events, &event{s.Now + max(delay, 0), s.EventCount, callback})
}

// runEvents runs events until IsDone returns true or a failure is reported.
func (s *Scheduler) runEvents(isDone func() bool) {
	for s.failure == nil && !isDone() {
		next := heap.Pop(&s.events).(*event)
		s.Now = next.time
		next.callback()
	}
}

func (s *Scheduler) ReportFailure(format string, arguments ...any) {
	if s.failure == nil {
		s.failure = fmt.Errorf("at %v: %w", s.Now, fmt.Errorf(format, arguments...))
	}
}

func (s *Scheduler) writeTrace(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.6f %s\n", s.Now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// RecordFault counts and traces an injected fault.
func (s *Scheduler) RecordFault(name, format string, arguments ...any) {
	s.Counters["fault_"+name]++
	s.writeTrace("FAULT %s: %s", name, fmt.Sprintf(format, arguments...))
}

func (s *Scheduler) updateTraceHash(data []byte) {
	var timeBytes [8]byte
	binary.BigEndian.PutUint64(timeBytes[:], uint64(s.Now))
	s.traceHash = crc32.Update(crc32.Update(s.traceHash, castagnoliTable, timeBytes[:]), castagnoliTable, data)
}

// DrawBool returns true with the given probability.
func (s *Scheduler) DrawBool(probability float64) bool {
	return probability > 0 && s.Random.Float64() < probability
}

// DrawInt returns a uniformly distributed number in [low, high].
func (s *Scheduler) DrawInt(low, high int) int { return low + s.Random.IntN(high-low+1) }

// DrawDuration returns a uniformly distributed duration in [low, high].
func (s *Scheduler) DrawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.Random.Int64N(int64(high-low+1)))
}

func DrawElement[T any](s *Scheduler, elements ...T) T {
	return elements[s.Random.IntN(len(elements))]
}

type event struct {
	time     time.Duration
	sequence uint64
	callback func()
}

type eventHeap []*event

func (h eventHeap) Len() int { return len(h) }

func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h *eventHeap) Push(x any) { *h = append(*h, x.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].sequence < h[j].sequence
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
