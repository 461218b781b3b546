package requests

import (
	"github.com/handoffdb/handoffdb/api"

	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
)

// maxOperationCount bounds the mutations and conditions of one request, which
// execute in one turn of an event loop.
const maxOperationCount = 1 << 17

// requestCheck keeps the first error found in a request. A Type.validate takes it by value,
// so that it stays on the stack.
type requestCheck struct {
	partition *api.Descriptor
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
	if len(id) != api.TransactionIDBytes {
		c.record(fmt.Errorf("transaction ID has %d bytes, expected %d", len(id), api.TransactionIDBytes))
	} else if api.TransactionID(id).StartTime() < 0 {
		c.record(fmt.Errorf("transaction ID %s has a negative start time", api.TransactionID(id)))
	}
}

func (c *requestCheck) checkTimeout(timeoutMs uint32) {
	if timeoutMs == 0 || int64(timeoutMs) > api.MaxTimeout.Milliseconds() {
		c.record(fmt.Errorf("timeout is %d ms, expected 1 to %d", timeoutMs, api.MaxTimeout.Milliseconds()))
	}
}

func (c *requestCheck) checkRow(key, value []byte) {
	c.record(api.ValidateRow(key, value))
	if c.err == nil && c.isCurrent && !c.partition.ContainsKey(key) {
		c.record(fmt.Errorf("key %q is outside partition %d", key, c.partition.Id))
	}
}

func (c *requestCheck) checkReads(keyCount int, page *api.RangeRead) {
	c.checkCount("keys to read", keyCount, api.MaxPageRows)
	if page == nil {
		return
	}
	c.record(api.ValidateRange(page.Start, page.End))
	start, end := c.partition.ClampRange(page.Start, page.End)
	if c.isCurrent && (!bytes.Equal(start, page.Start) || !bytes.Equal(end, page.End)) {
		c.record(fmt.Errorf("range [%q, %q) is outside partition %d", page.Start, page.End, c.partition.Id))
	}
}

func (c *requestCheck) checkMutations(header *api.TransactionHeader, mutations []*api.Mutation, lastKind api.MutationKind) {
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

func validateStatement(c requestCheck, request *api.Request) error {
	statement := request.GetStatement()
	c.checkMutations(statement.Header, statement.Mutations, api.MutationKind_MUTATION_KIND_DELETE)
	c.checkCount("operations", len(statement.Mutations), maxOperationCount)
	if statement.Header.GetSequence() == 0 {
		c.record(errors.New("sequence is 0, expected at least 1"))
	}
	c.checkReads(len(statement.Keys), statement.Range)
	for _, read := range statement.Keys {
		c.checkRow(read.Key, nil)
	}
	return c.err
}

func validateCommit(c requestCheck, request *api.Request) error {
	commit := request.GetCommit()
	c.checkMutations(commit.Header, commit.Mutations, api.MutationKind_MUTATION_KIND_REQUIRE_EQUAL)
	c.checkCount("operations", len(commit.Mutations)+len(commit.Conditions), maxOperationCount)
	c.checkCount("participants", len(commit.Participants), api.MaxParticipants)
	for _, condition := range commit.Conditions {
		c.checkRow(condition.Key, condition.Value)
		if condition.Kind < 0 || condition.Kind > api.ConditionKind_CONDITION_KIND_EQUAL {
			c.record(fmt.Errorf("condition kind %s is unknown", condition.Kind))
		}
	}
	if c.err != nil {
		return c.err
	}
	home := api.TransactionID(commit.Header.Id).HomePartitionID()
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
	return c.err
}

// hasDuplicate sorts a copy of ids, which stays on the stack for a payment's few participants.
func hasDuplicate(ids []uint64) bool {
	sorted := append(make([]uint64, 0, 8), ids...)
	slices.Sort(sorted)
	return len(slices.Compact(sorted)) < len(ids)
}

func validateRelease(c requestCheck, request *api.Request) error {
	release := request.GetRelease()
	if count := len(release.TransactionIds) + len(release.FencedIds); count > api.MaxReleaseIDs {
		c.record(fmt.Errorf("release has %d transactions, expected at most %d", count, api.MaxReleaseIDs))
		return c.err
	}
	for _, id := range slices.Concat(release.TransactionIds, release.FencedIds) {
		c.checkID(id)
	}
	return c.err
}

func validateFinish(c requestCheck, request *api.Request) error {
	finish := request.GetFinish()
	c.checkID(finish.TransactionId)
	outcome := finish.Outcome
	if !outcome.IsFinal() {
		c.record(fmt.Errorf("finish has state %s, expected committed or aborted", outcome.GetState()))
		return c.err
	}
	c.checkKnownFields(outcome)
	c.checkCount("participants", len(outcome.Participants), api.MaxParticipants)
	if len(outcome.Key) > 0 {
		c.record(api.ValidateKey(outcome.Key))
	}
	c.checkCount("bytes of reported keys", outcome.GetConditionReportBytes(), api.MaxConditionReportBytes)
	return c.err
}

func validateStatus(c requestCheck, request *api.Request) error {
	c.checkID(request.GetStatus().TransactionId)
	return c.err
}

func validateRecordNotice(c requestCheck, request *api.Request) error {
	c.checkID(request.GetRecordNotice().GetTransactionId())
	return c.err
}

func validateRead(c requestCheck, request *api.Request) error {
	read := request.GetRead()
	c.checkReads(len(read.Keys), read.Range)
	if read.Range.GetDelete() {
		c.record(errors.New("a range can be deleted only in a statement"))
	}
	if read.Timestamp < 0 {
		c.record(fmt.Errorf("timestamp is %d, expected at least 0", read.Timestamp))
	}
	for _, key := range read.Keys {
		c.checkRow(key, nil)
	}
	return c.err
}

func validatePin(c requestCheck, request *api.Request) error {
	pin := request.GetPin()
	c.checkKnownFields(pin)
	c.checkTimeout(pin.TimeoutMs)
	if pin.SnapshotId == 0 {
		c.record(errors.New("snapshot ID is 0"))
	}
	return c.err
}

func validateUnpin(c requestCheck, request *api.Request) error {
	c.checkKnownFields(request.GetUnpin())
	return c.err
}

func validateSplit(c requestCheck, request *api.Request) error {
	split := request.GetSplit()
	c.checkKnownFields(split)
	c.record(api.ValidateKey(split.Key))
	if split.ChildId > api.MaxPartitionID {
		c.record(fmt.Errorf("partition ID is %d, expected at most %d", split.ChildId, uint64(api.MaxPartitionID)))
	}
	if split.ChildId == api.MetadataPartitionID {
		c.record(fmt.Errorf("partition ID %d is reserved for the metadata partition", split.ChildId))
	}
	return c.err
}
