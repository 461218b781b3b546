// Package loadsample estimates which partitions and keys cause the load of one event loop, from
// a sample of the requests that its leaders execute. The placement controller moves leaders and
// splits partitions by the result.
//
// A request that is not sampled costs one decrement. The sample has a fixed size, and covers the
// last two seconds. Nothing here is safe for concurrent use.
package loadsample

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	window = 2 * time.Second
	// samplesPerSecond leaves the ring room for a rate that rises within a window.
	samplesPerSecond, ringLength = 200, 512
	// The stride is adapted after adaptationSampleCount samples, or after adaptationInterval.
	adaptationSampleCount, adaptationInterval = 32, 250 * time.Millisecond
	// minReportedShare is the share of a loop's requests below which a partition is not listed.
	minReportedShare = 0.125
)

// Sampler belongs to one loop. The zero value is ready for use.
type Sampler struct {
	// gap is the number of requests from the previous sample to the next, of which skipCount remain
	// before it. It is random with a mean of stride, so that no periodic pattern hides from the sample.
	gap, skipCount, stride int
	random                 rand.PCG

	ring      []sample
	nextIndex int

	periodStart                           time.Duration
	periodSampleCount, periodRequestCount int
}

// rangeID identifies a partition between two splits.
type rangeID struct{ partitionID, rangeGeneration uint64 }

// sample stands for weight requests.
type sample struct {
	rangeID
	// minKey and maxKey are the lowest and the highest key of the request.
	minKey, maxKey []byte
	hasKey         bool
	time           time.Duration
	weight         int
}

// IsDue counts a request, and reports whether it must be passed to AddSample.
func (s *Sampler) IsDue() bool {
	s.skipCount--
	return s.skipCount < 0
}

// AddSample records request, which counts for nothing if it has no keys. It retains no argument.
func (s *Sampler) AddSample(request *api.Request, partition *api.Descriptor, now time.Duration) {
	if s.nextIndex == len(s.ring) {
		s.ring = append(s.ring, sample{})
	}
	added, weight := &s.ring[s.nextIndex], max(s.gap, 1)
	*added = sample{rangeID{partition.Id, partition.RangeGeneration}, added.minKey[:0], added.maxKey[:0], false, now, weight}
	added.addRequestKeys(request, partition)
	s.nextIndex = (s.nextIndex + 1) % ringLength
	s.adaptStride(weight, now)
	s.gap = 1 + int(s.random.Uint64()%uint64(2*max(s.stride, 1)-1))
	s.skipCount = s.gap - 1
}

func (s *Sampler) adaptStride(requestCount int, now time.Duration) {
	s.periodRequestCount += requestCount
	s.periodSampleCount++
	if elapsed := now - s.periodStart; elapsed >= adaptationInterval || s.periodSampleCount >= adaptationSampleCount {
		// A burst can at most double the stride, which would otherwise skip seconds of requests.
		expectedStride := float64(s.periodRequestCount)/max(elapsed, time.Microsecond).Seconds()/samplesPerSecond + 1
		s.stride = int(min(expectedStride, float64(2*max(s.stride, 1))))
		s.periodStart, s.periodSampleCount, s.periodRequestCount = now, 0, 0
	}
}

func (s *sample) addRequestKeys(request *api.Request, partition *api.Descriptor) {
	statement, commit, read := request.GetStatement(), request.GetCommit(), request.GetRead()
	for _, key := range statement.GetKeys() {
		s.addKey(key.Key)
	}
	for _, key := range read.GetKeys() {
		s.addKey(key)
	}
	for _, condition := range commit.GetConditions() {
		s.addKey(condition.Key)
	}
	for _, mutations := range [][]*api.Mutation{statement.GetMutations(), commit.GetMutations()} {
		for _, mutation := range mutations {
			s.addKey(mutation.Key)
		}
	}
	// The end of a range with a limit says nothing about the keys that it reads.
	if bounds := cmp.Or(statement.GetRange(), read.GetRange()); bounds != nil {
		s.addKey(bounds.Start)
	}
	s.hasKey = s.hasKey && partition.ContainsKey(s.minKey) && partition.ContainsKey(s.maxKey)
}

func (s *sample) addKey(key []byte) {
	if !s.hasKey || bytes.Compare(key, s.minKey) < 0 {
		s.minKey = append(s.minKey[:0], key...)
	}
	if !s.hasKey || bytes.Compare(key, s.maxKey) > 0 {
		s.maxKey = append(s.maxKey[:0], key...)
	}
	s.hasKey = true
}

// getDuration returns the time that listRecent covers.
func (s *Sampler) getDuration(now time.Duration) time.Duration {
	if len(s.ring) < ringLength {
		return window
	}
	return min(window, max(now-s.ring[s.nextIndex].time, time.Millisecond))
}

// listRecent yields the samples with keys, the oldest first.
func (s *Sampler) listRecent(now time.Duration) iter.Seq[*sample] {
	return func(yield func(*sample) bool) {
		for offset := range s.ring {
			if recent := &s.ring[(s.nextIndex+offset)%len(s.ring)]; recent.hasKey && now-recent.time <= window && !yield(recent) {
				return
			}
		}
	}
}

// GetLoad returns the load of the ranges that the loop still leads. getLedPartition returns
// nil for any other partition.
func (s *Sampler) GetLoad(now time.Duration, findsSplitKeys bool, getLedPartition func(id uint64) *api.Descriptor) *api.LoopLoad {
	duration := s.getDuration(now)
	load, samplesByID, ratesByID := &api.LoopLoad{}, map[uint64][]*sample{}, map[uint64]float64{}
	for recent := range s.listRecent(now) {
		if id := recent.partitionID; getLedPartition(id).GetRangeGeneration() == recent.rangeGeneration {
			rate := float64(recent.weight) / duration.Seconds()
			samplesByID[id] = append(samplesByID[id], recent)
			ratesByID[id] += rate
			load.RequestsPerSecond += rate
		}
	}
	for _, id := range slices.Sorted(maps.Keys(ratesByID)) {
		if ratesByID[id] >= minReportedShare*load.RequestsPerSecond {
			partition := &api.PartitionLoad{PartitionId: id, RangeGeneration: samplesByID[id][0].rangeGeneration, RequestsPerSecond: ratesByID[id]}
			if findsSplitKeys {
				partition.SplitKey = findSplitKey(samplesByID[id])
			}
			load.Partitions = append(load.Partitions, partition)
		}
	}
	slices.SortStableFunc(load.Partitions, func(a, b *api.PartitionLoad) int { return cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond) })
	return load
}
