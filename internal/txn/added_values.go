package txn

import (
	"slices"
	"strconv"

	"github.com/handoffdb/handoffdb/api"
)

// addedValues bounds the work of one commit's Adds, of which many may change the same large value.
type addedValues struct {
	// byteCount sums the stored values that the commit has read, each once. The transaction's own writes have other limits.
	byteCount int
	// sumsByKey is nil until an Add follows a write of its key.
	sumsByKey map[string]runningSum
}

// runningSum is a write whose value ends buffer, and can grow toward the start of that without a copy of its suffix.
type runningSum struct {
	write  *api.Mutation
	buffer []byte
}

// newWrite returns the result of an Add to key. previous is the write that it replaces, or nil, and is invalid afterwards.
func (a *addedValues) newWrite(key []byte, previous *api.Mutation, sum int64, suffix []byte) *api.Mutation {
	if previous == nil || len(suffix) == 0 {
		return &api.Mutation{Key: key, Value: api.FormatInteger(sum, suffix)}
	}
	running := a.sumsByKey[string(key)]
	if running.write != previous {
		running.buffer = slices.Concat(make([]byte, api.MaxIntegerBytes), suffix)
	}
	digits := strconv.FormatInt(sum, 10)
	running.write = &api.Mutation{Key: key, Value: running.buffer[api.MaxIntegerBytes-len(digits):]}
	copy(running.write.Value, digits)
	if a.sumsByKey == nil {
		a.sumsByKey = map[string]runningSum{}
	}
	a.sumsByKey[string(key)] = running
	return running.write
}
