package engine

import (
	"math/bits"
	"sync/atomic"
)

// keysPerFilterWord gives a full filter about 1% false positives, and a half full one 0.1%.
const keysPerFilterWord = 5

// keyFilter is a Bloom filter that keeps the bits of a key in one word. One goroutine at a
// time may add keys, concurrently with any number of readers.
type keyFilter struct {
	words []atomic.Uint64
	// keyCount omits the keys that the filter already seemed to contain.
	keyCount int
}

func newKeyFilter(maxKeyCount int) keyFilter {
	return keyFilter{words: make([]atomic.Uint64, maxKeyCount/keysPerFilterWord+1)}
}

func (f *keyFilter) locateBits(hash keyHash) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(uint64(hash), uint64(len(f.words)))
	return &f.words[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

func (f *keyFilter) addKey(hash keyHash) {
	if word, mask := f.locateBits(hash); word.Load()&mask != mask {
		word.Or(mask)
		f.keyCount++
	}
}

// mayContain is true for every hash that was added.
func (f *keyFilter) mayContain(hash keyHash) bool {
	word, mask := f.locateBits(hash)
	return word.Load()&mask == mask
}

func (f *keyFilter) isFull() bool { return f.keyCount > len(f.words)*keysPerFilterWord }
