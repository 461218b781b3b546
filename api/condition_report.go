package api

import (
	"bytes"
	"slices"
)

const (
	// MaxConditionReportBytes bounds the keys of an Outcome, so that they fit the trailers of a gRPC call.
	MaxConditionReportBytes = MaxKeyBytes
	// reportedKeyOverheadBytes is counted for each key after the first. It also bounds their number.
	reportedKeyOverheadBytes = 32
)

// ConditionReport collects the failed conditions of a commit on one partition. The zero value has none.
type ConditionReport struct {
	outcome   *Outcome
	byteCount int
}

// AddFailure records that a condition, floor or ceiling on key has failed.
func (r *ConditionReport) AddFailure(key []byte) {
	if r.outcome == nil {
		r.outcome, r.byteCount = NewAbortedOutcome(AbortCause_ABORT_CAUSE_CONDITION_FAILED), len(key)
		r.outcome.Key = key
	} else {
		r.addKey(&r.outcome.OtherFailedKeys, key)
	}
}

// HasFailure reports whether AddFailure has been called.
func (r *ConditionReport) HasFailure() bool { return r.outcome != nil }

// IsFull reports whether a key has been omitted, as all further ones will be.
func (r *ConditionReport) IsFull() bool { return r.byteCount > MaxConditionReportBytes }

// Finish returns the aborted outcome, or nil without a failure. Unless the report is full, it must
// have the failures of all conditions on the keys of checked.
func (r *ConditionReport) Finish(checked []*Condition) *Outcome {
	for index := 0; r.HasFailure() && !r.IsFull() && index < len(checked); index++ {
		r.addKey(&r.outcome.PassedKeys, checked[index].Key)
	}
	return r.outcome
}

func (r *ConditionReport) addKey(keys *[][]byte, key []byte) {
	isKey := func(listed []byte) bool { return bytes.Equal(listed, key) }
	if r.IsFull() || isKey(r.outcome.Key) || slices.ContainsFunc(r.outcome.OtherFailedKeys, isKey) || slices.ContainsFunc(*keys, isKey) {
		return
	}
	if r.byteCount += len(key) + reportedKeyOverheadBytes; !r.IsFull() {
		*keys = append(*keys, key)
	}
}

// GetConditionReportBytes returns what the outcome counts toward MaxConditionReportBytes.
func (o *Outcome) GetConditionReportBytes() int {
	byteCount := len(o.Key)
	for _, key := range slices.Concat(o.OtherFailedKeys, o.PassedKeys) {
		byteCount += len(key) + reportedKeyOverheadBytes
	}
	return byteCount
}
