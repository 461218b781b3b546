package wallclock

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const startTime, incarnation = int64(1e18), 7

// fixture is a Clock whose wall clock is ahead of the true time by offset.
type fixture struct {
	*Clock
	now, offset time.Duration
}

func (f *fixture) newPing(offset time.Duration) *peerpb.Ping {
	return &peerpb.Ping{WallTime: startTime + int64(f.now+offset), EchoIncarnation: incarnation, EchoTime: int64(f.now)}
}

// receiveClocks lets all samples expire, and then takes one for each of offsets.
func (f *fixture) receiveClocks(offsets ...time.Duration) {
	f.now += 2 * sampleLifetime
	for index, offset := range offsets {
		f.HandlePing(uint64(index), f.newPing(offset), incarnation)
	}
	f.UpdateMedian()
}

func TestGetTime(t *testing.T) {
	for _, testCase := range []struct {
		name             string
		offset, expected time.Duration
		run              func(f *fixture)
	}{
		{"no sample", time.Hour, time.Hour, func(f *fixture) { f.receiveClocks() }},
		{"small offset", time.Millisecond, time.Millisecond, func(f *fixture) { f.receiveClocks(0, 0) }},
		{"ahead", time.Hour, MaxOffset, func(f *fixture) { f.receiveClocks(0, 0) }},
		{"behind", -time.Hour, -MaxOffset, func(f *fixture) { f.receiveClocks(0, 0, 0) }},
		{"wrong peer", 0, 0, func(f *fixture) { f.receiveClocks(-time.Hour, 0) }},
		{"two new processes", time.Hour, MaxOffset, func(f *fixture) { f.receiveClocks(0) }},
		{"jump between updates", 0, MaxOffset, func(f *fixture) { f.receiveClocks(0, 0); f.offset = time.Hour }},
		{"no peer remains", time.Hour, MaxOffset, func(f *fixture) { f.receiveClocks(0, 0); f.receiveClocks() }},
		{"only the wrong peer remains", 0, 0, func(f *fixture) { f.receiveClocks(0, 0); f.receiveClocks(-time.Hour) }},
		{"two corrected clocks", time.Hour, 0, func(f *fixture) { f.receiveClocks(time.Hour, time.Hour); f.offset = 0; f.receiveClocks(0) }},
		{"cluster shrinks", time.Hour, time.Hour, func(f *fixture) { f.receiveClocks(0, 0); f.SetNodeCount(1); f.receiveClocks() }},
		{"delayed pings", 0, 0, func(f *fixture) {
			ping := f.newPing(0)
			f.now += time.Minute
			f.HandlePing(1, ping, incarnation)
		}},
		{"pings without a clock", 0, 0, func(f *fixture) { f.HandlePing(1, &peerpb.Ping{EchoIncarnation: incarnation}, incarnation) }},
		{"echo of an earlier process", 0, 0, func(f *fixture) { f.HandlePing(1, f.newPing(-time.Hour), incarnation+1) }},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			f := &fixture{offset: testCase.offset}
			f.Clock = New(func() int64 { return startTime + int64(f.now+f.offset) }, func() time.Duration { return f.now })
			testCase.run(f)
			if actual := time.Duration(f.GetTime()-startTime) - f.now; actual != testCase.expected {
				t.Errorf("GetTime is ahead by %v, expected %v", actual, testCase.expected)
			}
		})
	}
}
