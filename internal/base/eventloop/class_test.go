package eventloop

import (
	"math"
	"slices"
	"testing"
	"time"
)

// timedLoop is a loop whose clock advances only in its callbacks.
type timedLoop struct {
	*Loop
	time      time.Duration
	usedTimes [classCount]time.Duration
}

func newTimedLoop() *timedLoop {
	l := &timedLoop{}
	l.Loop = New(func() time.Duration { return l.time }, func() {})
	return l
}

// saturateClass keeps several turns of callbacks of the given cost queued in class.
func (l *timedLoop) saturateClass(class Class, cost time.Duration) {
	var run func()
	run = func() {
		l.time += cost
		l.usedTimes[class] += cost
		l.Schedule(class, run)
	}
	for range 1 + 4*maxTurnDuration/cost {
		l.Schedule(class, run)
	}
}

func TestClassesRunInPriorityOrder(t *testing.T) {
	loop := newTimedLoop()
	var actual []Class
	for _, class := range []Class{ClassBulk, ClassNew, ClassStarted, ClassUrgent} {
		loop.Schedule(class, func() { actual = append(actual, class) })
	}
	const endOfTurn = -1
	loop.SetEndTurn(func() { actual = append(actual, endOfTurn) })
	for loop.RunTurn() != NoDeadline {
	}
	if expected := []Class{ClassUrgent, ClassStarted, ClassNew, endOfTurn, ClassBulk, endOfTurn}; !slices.Equal(actual, expected) {
		t.Errorf("order is %v, expected %v", actual, expected)
	}
}

func TestSaturatedClassesGetTheirShares(t *testing.T) {
	const short, long = 10 * time.Microsecond, 5 * time.Millisecond
	testCases := []struct {
		name     string
		costs    [classCount]time.Duration
		expected [classCount]float64
	}{
		{"all classes", [...]time.Duration{short, short, short, 0, short}, [...]float64{0.4875, 0.25, 0.0625, 0, 0.2}},
		{"long callbacks", [...]time.Duration{short, long, long, 0, long}, [...]float64{0.4875, 0.25, 0.0625, 0, 0.2}},
		{"new and bulk", [...]time.Duration{0, 0, short, 0, long}, [...]float64{0, 0, 0.8, 0, 0.2}},
		{"started and new", [...]time.Duration{0, short, short, 0, 0}, [...]float64{0, 0.9375, 0.0625, 0, 0}},
		{"only bulk", [...]time.Duration{0, 0, 0, 0, long}, [...]float64{0, 0, 0, 0, 1}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			loop := newTimedLoop()
			for class, cost := range testCase.costs {
				if cost > 0 {
					loop.saturateClass(Class(class), cost)
				}
			}
			for loop.time < 2*time.Second {
				loop.RunTurn()
			}
			for class, expected := range testCase.expected {
				if actual := float64(loop.usedTimes[class]) / float64(loop.time); math.Abs(actual-expected) > 0.01 {
					t.Errorf("class %d has a share of %.3f, expected %.3f", class, actual, expected)
				}
			}
		})
	}
}

func TestLimitedSingleCallbacksYieldToLaterStartedOnes(t *testing.T) {
	loop := newTimedLoop()
	loop.LimitSingleCallbacks(2)
	var actual []Class
	for range 4 {
		loop.Schedule(ClassSingle, func() {
			actual, loop.time = append(actual, ClassSingle), loop.time+time.Microsecond
			loop.Schedule(ClassStarted, func() { actual = append(actual, ClassStarted) })
		})
	}
	for loop.RunTurn() != NoDeadline {
	}
	pair := []Class{ClassSingle, ClassSingle, ClassStarted, ClassStarted}
	if expected := slices.Concat(pair, pair); !slices.Equal(actual, expected) {
		t.Errorf("order is %v, expected %v", actual, expected)
	}
}

func TestChargedWorkReducesButDoesNotStarveBulk(t *testing.T) {
	loop := newTimedLoop()
	loop.saturateClass(ClassUrgent, 10*time.Microsecond)
	loop.ChargeBulk(time.Hour)
	var startTime time.Duration
	loop.Schedule(ClassBulk, func() { startTime = loop.time })
	for loop.time < 2*time.Second {
		loop.RunTurn()
	}
	if low := maxTurnDuration * shareDivisors[ClassBulk]; startTime < low || startTime > low+2*maxTurnDuration {
		t.Errorf("the bulk callback ran at %v, expected within two turns after %v", startTime, low)
	}
}

func TestClassDelayIsAgeOfOldestCallback(t *testing.T) {
	loop := newTimedLoop()
	for range 2 {
		loop.Schedule(ClassNew, func() { loop.time += maxTurnDuration })
		loop.time++
	}
	for _, expected := range []time.Duration{2, 1 + maxTurnDuration, 0} {
		if actual := loop.GetClassDelay(ClassNew); actual != expected || loop.GetClassDelay(ClassStarted) != 0 {
			t.Errorf("delays are %v and %v, expected %v and 0", actual, loop.GetClassDelay(ClassStarted), expected)
		}
		loop.RunTurn()
	}
}

func TestPreemptedClassesKeepPartOfTheirShares(t *testing.T) {
	loop := newTimedLoop()
	for class := ClassStarted; class < classCount; class++ {
		loop.saturateClass(class, 10*time.Microsecond)
	}
	var preempt func()
	preempt = func() {
		loop.time += time.Millisecond
		loop.PreemptRequests()
		loop.Post(preempt)
	}
	for loop.Post(preempt); loop.time < 10*time.Second; {
		loop.RunTurn()
	}
	for class := ClassStarted; class < classCount; class++ {
		actual, expected := loop.usedTimes[class].Seconds()/loop.time.Seconds(), 1/float64(shareDivisors[class]*preemptedShareDivisor)
		if math.Abs(actual-expected) > expected/4 {
			t.Errorf("class %d has %.4f of the time, expected %.4f", class, actual, expected)
		}
	}
}
