package api

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
)

// maxOperationCount bounds the mutations and conditions of one request, which
// execute in one turn of an event loop.
const maxOperationCount = 1 << 17

// ValidateKey checks key against the key limits.
func ValidateKey(key []byte) error {
	if len(key) == 0 || len(key) > MaxKeyBytes {
		return fmt.Errorf("key has %d bytes, expected 1 to %d", len(key), MaxKeyBytes)
	}
	return nil
}

// ValidateRow checks key and value against their limits.
func ValidateRow(key, value []byte) error {
	if len(value) > MaxValueBytes {
		return fmt.Errorf("value has %d bytes, expected at most %d", len(value), MaxValueBytes)
	}
	return ValidateKey(key)
}

// ValidateRange checks [start, end). An empty end is unbounded. A bound may
// exceed MaxKeyBytes by one byte, to name the successor of a key.
func ValidateRange(start, end []byte) error {
	if length := max(len(start), len(end)); length > MaxKeyBytes+1 {
		return fmt.Errorf("range bound has %d bytes, expected at most %d", length, MaxKeyBytes+1)
	}
	if len(end) > 0 && bytes.Compare(start, end) > 0 {
		return fmt.Errorf("range start %q is after end %q", start, end)
	}
	return nil
}

// Validate checks a request to partition. Keys are checked against the
// partition's range only if the request was routed by that range.
func (r *Request) Validate(partition *Descriptor) error {
	check := requestCheck{partition: partition, isCurrent: r.RangeGeneration == partition.RangeGeneration}
	switch body := r.Body.(type) {
	case *Request_Statement:
		check.checkStatement(body.Statement)
	case *Request_Commit:
		check.checkCommit(body.Commit)
	case *Request_Finish:
		check.checkFinish(body.Finish)
	case *Request_Release:
		check.checkRelease(body.Release)
	case *Request_Status:
		check.checkID(body.Status.TransactionId)
	case *Request_Read:
		check.checkReads(len(body.Read.Keys), body.Read.Range)
		if body.Read.Timestamp < 0 {
			check.record(fmt.Errorf("timestamp is %d, expected at least 0", body.Read.Timestamp))
		}
		for _, key := range body.Read.Keys {
			check.checkRow(key, nil)
		}
	case *Request_Pin:
		check.checkKnownFields(body.Pin)
		check.checkTimeout(body.Pin.TimeoutMs)
		if body.Pin.SnapshotId == 0 {
			check.record(errors.New("snapshot ID is 0"))
		}
	case *Request_Unpin:
		check.checkKnownFields(body.Unpin)
	case *Request_Restore:
		check.checkRestore(body.Restore)
	case *Request_Split:
		check.checkKnownFields(body.Split)
		check.record(ValidateKey(body.Split.Key))
		if body.Split.ChildId == MetadataPartitionID {
			check.record(fmt.Errorf("partition ID %d is reserved for the metadata partition", body.Split.ChildId))
		}
	case nil:
		check.record(errors.New("request has no known body"))
	}
	return check.err
}

// requestCheck keeps the first error found in a request.
type requestCheck struct {
	partition *Descriptor
	isCurrent bool
	err       error
}

func (c *requestCheck) record(err error) {
	if c.err == nil {
		c.err = err
	}
}

// checkKnownFields guards a message that is logged as it is. No size limit counts
// its unknown fields, and a later version could give them a meaning.
func (c *requestCheck) checkKnownFields(message proto.Message) {
	if reflected := message.ProtoReflect(); len(reflected.GetUnknown()) > 0 {
		c.record(fmt.Errorf("%s has %d bytes of unknown fields", reflected.Descriptor().Name(), len(reflected.GetUnknown())))
	}
}

func (c *requestCheck) checkCount(name string, count, limit int) {
	if count > limit {
		c.record(fmt.Errorf("request has %d %s, expected at most %d", count, name, limit))
	}
}

func (c *requestCheck) checkID(id []byte) {
	if len(id) != TransactionIDBytes {
		c.record(fmt.Errorf("transaction ID has %d bytes, expected %d", len(id), TransactionIDBytes))
	} else if TransactionID(id).StartTime() < 0 {
		c.record(fmt.Errorf("transaction ID %s has a negative start time", TransactionID(id)))
	}
}

func (c *requestCheck) checkTimeout(timeoutMs uint32) {
	if timeoutMs == 0 || int64(timeoutMs) > MaxTimeout.Milliseconds() {
		c.record(fmt.Errorf("timeout is %d ms, expected 1 to %d", timeoutMs, MaxTimeout.Milliseconds()))
	}
}

func (c *requestCheck) checkRow(key, value []byte) {
	c.record(ValidateRow(key, value))
	if c.err == nil && c.isCurrent && !c.partition.ContainsKey(key) {
		c.record(fmt.Errorf("key %q is outside partition %d", key, c.partition.Id))
	}
}

func (c *requestCheck) checkReads(keyCount int, page *RangeRead) {
	c.checkCount("keys to read", keyCount, MaxPageRows)
	if page == nil {
		return
	}
	c.record(ValidateRange(page.Start, page.End))
	start, end := c.partition.ClampRange(page.Start, page.End)
	if c.isCurrent && (!bytes.Equal(start, page.Start) || !bytes.Equal(end, page.End)) {
		c.record(fmt.Errorf("range [%q, %q) is outside partition %d", page.Start, page.End, c.partition.Id))
	}
}

func (c *requestCheck) checkMutations(header *TransactionHeader, mutations []*Mutation, lastKind MutationKind) {
	c.checkID(header.GetId())
	c.checkTimeout(header.GetTimeoutMs())
	for _, mutation := range mutations {
		c.checkKnownFields(mutation)
		c.checkRow(mutation.Key, mutation.Value)
		if mutation.Kind < 0 || mutation.Kind > lastKind {
			c.record(fmt.Errorf("mutation kind %s is not allowed in this request", mutation.Kind))
		}
	}
}

func (c *requestCheck) checkStatement(statement *Statement) {
	c.checkMutations(statement.Header, statement.Mutations, MutationKind_MUTATION_KIND_DELETE)
	c.checkCount("operations", len(statement.Mutations), maxOperationCount)
	if statement.Header.GetSequence() == 0 {
		c.record(errors.New("sequence is 0, expected at least 1"))
	}
	c.checkReads(len(statement.Keys), statement.Range)
	for _, read := range statement.Keys {
		c.checkRow(read.Key, nil)
	}
}

func (c *requestCheck) checkCommit(commit *Commit) {
	c.checkMutations(commit.Header, commit.Mutations, MutationKind_MUTATION_KIND_REQUIRE_EQUAL)
	c.checkCount("operations", len(commit.Mutations)+len(commit.Conditions), maxOperationCount)
	c.checkCount("participants", len(commit.Participants), MaxParticipants)
	for _, condition := range commit.Conditions {
		c.checkRow(condition.Key, condition.Value)
		if condition.Kind < 0 || condition.Kind > ConditionKind_CONDITION_KIND_EQUAL {
			c.record(fmt.Errorf("condition kind %s is unknown", condition.Kind))
		}
	}
	if c.err != nil {
		return
	}
	home := TransactionID(commit.Header.Id).HomePartitionID()
	switch {
	case len(commit.LossCounts) != 0 && len(commit.LossCounts) != len(commit.Participants):
		c.record(fmt.Errorf("commit has %d loss counts, expected 0 or %d", len(commit.LossCounts), len(commit.Participants)))
	case commit.ReadOnly:
		if count := len(commit.Mutations) + len(commit.Conditions); count > 0 {
			c.record(fmt.Errorf("read-only commit has %d mutations and conditions", count))
		}
	case !slices.Contains(commit.Participants, home) || !slices.Contains(commit.Participants, c.partition.Id):
		c.record(fmt.Errorf("participants %v omit home partition %d or partition %d", commit.Participants, home, c.partition.Id))
	case slices.Contains(commit.Participants, 0) || hasDuplicate(commit.Participants):
		c.record(fmt.Errorf("participants %v contain a duplicate or partition 0", commit.Participants))
	}
}

// hasDuplicate sorts a copy of ids, which stays on the stack for a payment's few participants.
func hasDuplicate(ids []uint64) bool {
	sorted := append(make([]uint64, 0, 8), ids...)
	slices.Sort(sorted)
	return len(slices.Compact(sorted)) < len(ids)
}

func (c *requestCheck) checkRelease(release *Release) {
	if count := len(release.TransactionIds) + len(release.FencedIds); count > MaxReleaseIDs {
		c.record(fmt.Errorf("release has %d transactions, expected at most %d", count, MaxReleaseIDs))
		return
	}
	for _, id := range slices.Concat(release.TransactionIds, release.FencedIds) {
		c.checkID(id)
	}
}

func (c *requestCheck) checkFinish(finish *Finish) {
	c.checkID(finish.TransactionId)
	outcome := finish.Outcome
	if !outcome.IsFinal() {
		c.record(fmt.Errorf("finish has state %s, expected committed or aborted", outcome.GetState()))
		return
	}
	c.checkKnownFields(outcome)
	c.checkCount("participants", len(outcome.Participants), MaxParticipants)
	if len(outcome.Key) > 0 {
		c.record(ValidateKey(outcome.Key))
	}
}
