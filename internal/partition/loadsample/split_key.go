package loadsample

import (
	"bytes"
	"slices"
)

const (
	// minSampleCount keeps the standard error of a share in each half of the samples below 0.08.
	minSampleCount = 80
	// maxSideShare is the share of the requests that either side of a split key may keep. A request
	// with keys on both sides counts for both, so two uniform keys give 0.75 at the median.
	maxSideShare = 0.8
	// maxNewKeyShare is the share of the newer samples that may lie outside the older ones' keys.
	maxNewKeyShare = 0.2
)

// keyDistribution holds the sorted minKey and maxKey values of some samples.
type keyDistribution struct{ minKeys, maxKeys [][]byte }

func newKeyDistribution(samples []*sample) (d keyDistribution) {
	for _, s := range samples {
		d.minKeys, d.maxKeys = append(d.minKeys, s.minKey), append(d.maxKeys, s.maxKey)
	}
	slices.SortFunc(d.minKeys, bytes.Compare)
	slices.SortFunc(d.maxKeys, bytes.Compare)
	return d
}

func countKeysBefore(sortedKeys [][]byte, key []byte) int {
	count, _ := slices.BinarySearchFunc(sortedKeys, key, bytes.Compare)
	return count
}

// getSideShare returns the share of the requests on the busier side of splitKey.
func (d keyDistribution) getSideShare(splitKey []byte) float64 {
	return float64(max(countKeysBefore(d.minKeys, splitKey), len(d.maxKeys)-countKeysBefore(d.maxKeys, splitKey))) / float64(len(d.minKeys))
}

// getOutsideShare returns the share of samples whose keys are all below, or all above, those of d.
func (d keyDistribution) getOutsideShare(samples []*sample) float64 {
	count := 0
	for _, s := range samples {
		if bytes.Compare(s.maxKey, d.minKeys[0]) < 0 || bytes.Compare(s.minKey, d.maxKeys[len(d.maxKeys)-1]) > 0 {
			count++
		}
	}
	return float64(count) / float64(len(samples))
}

// findSplitKey returns a key that divides both the older and the newer half of samples, which are
// in time order, or nil. A single hot key has none. Increasing keys have none either, since all
// later requests would go to one side.
func findSplitKey(samples []*sample) []byte {
	if len(samples) < minSampleCount {
		return nil
	}
	older, newer := newKeyDistribution(samples[:len(samples)/2]), newKeyDistribution(samples[len(samples)/2:])
	// In an overload, delayed requests mix with fresh ones, so some key divides even increasing keys.
	if older.getOutsideShare(samples[len(samples)/2:]) > maxNewKeyShare {
		return nil
	}
	keys := slices.Concat(older.minKeys, older.maxKeys, newer.minKeys, newer.maxKeys)
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	selectedIndex, minShare := 0, maxSideShare
	for index, key := range keys {
		if share := max(older.getSideShare(key), newer.getSideShare(key)); share < minShare {
			selectedIndex, minShare = index, share
		}
	}
	if selectedIndex == 0 {
		return nil
	}
	return getShortestSeparator(keys[selectedIndex-1], keys[selectedIndex])
}

// getShortestSeparator returns the shortest prefix of upper that exceeds lower. A short key tends
// to keep rows with a common prefix together.
func getShortestSeparator(lower, upper []byte) []byte {
	length := 0
	for length < len(lower) && lower[length] == upper[length] {
		length++
	}
	return bytes.Clone(upper[:length+1])
}
