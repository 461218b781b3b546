package loadsample

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

var testPartition = &api.Descriptor{Id: 1, RangeGeneration: 1}

func getTestPartition(id uint64) *api.Descriptor { return &api.Descriptor{Id: id, RangeGeneration: 1} }

func newRead(numbers ...int) *api.Request {
	read := &api.Read{}
	for _, number := range numbers {
		read.Keys = append(read.Keys, fmt.Appendf(nil, "account/%06d", number))
	}
	return &api.Request{Body: &api.Request_Read{Read: read}}
}

func TestSplitKeyDividesOnlyDivisibleLoad(t *testing.T) {
	const requestCount, interval = 6000, 500 * time.Microsecond
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() int { return random.IntN(100_000) }
	testCases := []struct {
		name     string
		drawKeys func(index int) []int
		// The split key is expected in [minKey, maxKey], or nil if both are empty.
		minKey, maxKey string
	}{
		{"uniform", func(int) []int { return []int{drawKey()} }, "account/04", "account/06"},
		{"nearby pairs", func(int) []int { key := drawKey(); return []int{key + 10, key} }, "account/04", "account/06"},
		{"two alternating hot keys", func(index int) []int { return []int{index % 2 * 5} }, "account/000005", "account/000005"},
		{"hot key with half of the load", func(index int) []int { return []int{index % 2 * drawKey()} }, "account/000001", "account/02"},
		{"one hot key", func(int) []int { return []int{7} }, "", ""},
		{"hot key in every request", func(int) []int { return []int{50_000, drawKey()} }, "", ""},
		{"wide requests", func(int) []int { return []int{drawKey(), drawKey(), drawKey(), drawKey()} }, "", ""},
		{"increasing", func(index int) []int { return []int{index} }, "", ""},
		{"decreasing", func(index int) []int { return []int{requestCount - index} }, "", ""},
		{"increasing with delayed requests", func(index int) []int { return []int{index + index%2*10_000} }, "", ""},
	}
	for _, testCase := range testCases {
		var sampler Sampler
		for index := range requestCount {
			if sampler.IsDue() {
				sampler.AddSample(newRead(testCase.drawKeys(index)...), testPartition, time.Duration(index)*interval)
			}
		}
		actual := string(sampler.GetLoad(requestCount*interval, true, getTestPartition).Partitions[0].SplitKey)
		if actual < testCase.minKey || actual > testCase.maxKey {
			t.Errorf("%s: the split key is %q, expected one from %q to %q", testCase.name, actual, testCase.minKey, testCase.maxKey)
		}
	}
}

func TestRatesFollowLoadAndLeadership(t *testing.T) {
	var sampler Sampler
	now, request := time.Hour, newRead(1)
	for _, rate := range []int{100, 200_000, 1000} {
		sampleCount := 0
		for index := range 5 * rate {
			if now += time.Second / time.Duration(rate); sampler.IsDue() {
				// A quarter of the requests go to partition 2.
				sampler.AddSample(request, getTestPartition(uint64(1+index%4/3)), now)
				sampleCount++
			}
		}
		load := sampler.GetLoad(now, false, getTestPartition)
		if math.Abs(load.RequestsPerSecond/float64(rate)-1) > 0.1 || len(load.Partitions) != 2 || math.Abs(load.Partitions[0].RequestsPerSecond/float64(rate)-0.75) > 0.1 {
			t.Errorf("the load at %d requests/s is {%v}, expected three quarters of them on partition 1", rate, load)
		}
		if maxCount := 8 * samplesPerSecond; sampleCount > maxCount {
			t.Errorf("5 s at %d requests/s caused %d samples, expected at most %d", rate, sampleCount, maxCount)
		}
	}
	getSplitPartition := func(id uint64) *api.Descriptor { return &api.Descriptor{Id: id, RangeGeneration: 2} }
	for _, load := range []*api.LoopLoad{sampler.GetLoad(now, true, getSplitPartition), sampler.GetLoad(now+2*window, true, getTestPartition)} {
		if load.RequestsPerSecond != 0 || load.Partitions != nil {
			t.Errorf("the load after a split or a pause is {%v}, expected none", load)
		}
	}
}

func BenchmarkSampleRequest(b *testing.B) {
	var sampler Sampler
	request, now := newRead(1, 2, 3), time.Duration(0)
	b.ReportAllocs()
	for b.Loop() {
		if now += 50 * time.Microsecond; sampler.IsDue() {
			sampler.AddSample(request, testPartition, now)
		}
	}
}

func TestBusiestKeyNeedsRepeatedSamples(t *testing.T) {
	const requestCount, interval = 20_000, 200 * time.Microsecond
	for hotPeriod, expected := range map[int]string{requestCount: "", 10: "account/999999"} {
		var sampler Sampler
		for index := range requestCount {
			request := newRead(index)
			if index%hotPeriod == 0 {
				request = newRead(index, 999_999)
			}
			if sampler.IsDue() {
				sampler.AddSample(request, testPartition, time.Duration(index)*interval)
			}
		}
		actual := sampler.FindBusiestKey(requestCount * interval)
		if string(actual.GetKey()) != expected || actual != nil && math.Abs(actual.RequestsPerSecond-500) > 250 {
			t.Errorf("the busiest key is {%v}, expected %q with about 500 requests/s", actual, expected)
		}
	}
}
