package client

import (
	"bytes"
	"context"

	"github.com/handoffdb/handoffdb/api"
)

// maxOperationBytes bounds the operations of one transaction, so that they fit in
// one request together with its header and participant list.
const maxOperationBytes = api.MaxRequestBytes - 64<<10

// Operation is a condition, a write or both, executed during the commit. All
// conditions of a transaction are checked first, after its Put and Delete calls.
// The writes follow in order. A condition between two writes of its key, such as that
// of a second Insert, must also hold at its position. If a condition, floor or ceiling
// fails, the commit returns a *ConditionError.
//
// An Operation refers to the slices that it was built from. They must not change
// until the commit has returned.
type Operation struct {
	condition *api.Condition
	mutation  *api.Mutation
	// earlierWriteCount counts the transaction's earlier operations that write the key.
	earlierWriteCount int
}

// keyUsage summarizes the operations of a transaction on one key.
type keyUsage struct {
	writeCount int
	hasAdd     bool
	// trailingConditionBytes is the size of the conditions after the last write.
	trailingConditionBytes int
}

// recordOperation returns the size of the conditions that operation puts between two writes.
func (u *keyUsage) recordOperation(operation Operation) (repeatedBytes int) {
	if u.writeCount > 0 {
		u.trailingConditionBytes += getRowSize(operation.condition.GetKey(), operation.condition.GetValue())
	}
	if operation.mutation == nil {
		return 0
	}
	repeatedBytes = u.trailingConditionBytes
	*u = keyUsage{writeCount: u.writeCount + 1, hasAdd: u.hasAdd || operation.isAdd()}
	return repeatedBytes
}

// Put sets key to value.
func Put(key, value []byte) Operation {
	return Operation{mutation: &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_PUT, Key: key, Value: value}}
}

// Delete removes key if it exists.
func Delete(key []byte) Operation {
	return Operation{mutation: &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_DELETE, Key: key}}
}

// Insert sets key to value on the condition that key is absent.
func Insert(key, value []byte) Operation {
	return Operation{condition: RequireAbsent(key).condition, mutation: Put(key, value).mutation}
}

// Add adds delta to the decimal integer that is the value of key, or that precedes
// its first space. An absent key counts as 0. Concurrent transactions that only add to
// a key wait for each other only while a floor, a ceiling or an overflow depends on
// which of them commit.
func Add(key []byte, delta int64) Operation {
	return Operation{mutation: &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_ADD, Key: key, Delta: delta}}
}

// AddWithFloor is like Add, on the condition that the sum is at least floor.
func AddWithFloor(key []byte, delta, floor int64) Operation {
	operation := Add(key, delta)
	operation.mutation.Floor = &floor
	return operation
}

// AddWithCeiling is like Add, on the condition that the sum is at most ceiling. Until the
// cluster's format version is 2, the commit returns an *InvalidError.
func AddWithCeiling(key []byte, delta, ceiling int64) Operation {
	operation := Add(key, delta)
	operation.mutation.Ceiling = &ceiling
	return operation
}

// AddWithBounds has the conditions of both AddWithFloor and AddWithCeiling. A floor above
// the ceiling is an *InvalidError.
func AddWithBounds(key []byte, delta, floor, ceiling int64) Operation {
	operation := AddWithCeiling(key, delta, ceiling)
	operation.mutation.Floor = &floor
	return operation
}

// RequireAbsent is the condition that key does not exist.
func RequireAbsent(key []byte) Operation {
	return Operation{condition: &api.Condition{Kind: api.ConditionKind_CONDITION_KIND_ABSENT, Key: key}}
}

// RequirePresent is the condition that key exists.
func RequirePresent(key []byte) Operation {
	return Operation{condition: &api.Condition{Kind: api.ConditionKind_CONDITION_KIND_PRESENT, Key: key}}
}

// RequireEqual is the condition that key exists and has value.
func RequireEqual(key, value []byte) Operation {
	return Operation{condition: &api.Condition{Kind: api.ConditionKind_CONDITION_KIND_EQUAL, Key: key, Value: value}}
}

func (o Operation) getRow() (key, value []byte) {
	if o.mutation != nil {
		return o.mutation.Key, o.mutation.Value
	}
	return o.condition.GetKey(), o.condition.GetValue()
}

func (o Operation) getKey() []byte {
	key, _ := o.getRow()
	return key
}

func (o Operation) isAdd() bool { return o.mutation.GetKind() == api.MutationKind_MUTATION_KIND_ADD }

// appendOperation repeats a condition among the mutations if it is between two writes of
// its key. One that follows the last write guards the state before the commit only.
func (t *Txn) appendOperation(commit *api.Commit, operation Operation) {
	if condition := operation.condition; condition != nil {
		commit.Conditions = append(commit.Conditions, condition)
		if count := operation.earlierWriteCount; count > 0 && count < t.operationKeys[string(condition.Key)].writeCount {
			commit.Mutations = append(commit.Mutations, condition.ConvertToMutation())
		}
	}
	if operation.mutation != nil {
		commit.Mutations = append(commit.Mutations, operation.mutation)
	}
}

// getSize returns an upper bound of the encoded size.
func (o Operation) getSize() int {
	return getRowSize(o.condition.GetKey(), o.condition.GetValue()) + getRowSize(o.mutation.GetKey(), o.mutation.GetValue())
}

// Add is short for Apply with the operation Add. It copies key.
func (t *Txn) Add(ctx context.Context, key []byte, delta int64) error {
	return t.Apply(ctx, Add(bytes.Clone(key), delta))
}

// Apply adds operations to the commit. Afterwards, Get, Scan, Put and Delete of their
// keys return an *InvalidError, as does an operation that overwrites the result of an
// Add. The operations of a transaction are limited to about 4 MiB in total.
func (t *Txn) Apply(ctx context.Context, operations ...Operation) error {
	if t.err != nil {
		return t.err
	}
	size, err := t.validateOperations(operations)
	if err != nil {
		return t.failCall(err)
	}
	for _, operation := range operations {
		if _, err := t.ensureParticipant(ctx, operation.getKey()); err != nil {
			return err
		}
	}
	for _, operation := range operations {
		key := operation.getKey()
		p, usage := t.findParticipant(key), t.operationKeys[string(key)]
		operation.earlierWriteCount = usage.writeCount
		p.operations = append(p.operations, operation)
		size += usage.recordOperation(operation)
		if t.operationKeys == nil {
			t.operationKeys = map[string]keyUsage{}
		}
		t.operationKeys[string(key)] = usage
		t.hasWrites = true
	}
	if err := t.checkOperationBytes(size); err != nil {
		return t.failCall(err)
	}
	t.operationBytes += size
	return nil
}

func (t *Txn) checkOperationBytes(addedBytes int) error {
	if total := t.operationBytes + addedBytes; total > maxOperationBytes {
		return newInvalidError("operations have %d bytes, expected at most %d; write more with Txn.Put", total, maxOperationBytes)
	}
	return nil
}

// validateOperations checks operations and returns their size.
func (t *Txn) validateOperations(operations []Operation) (size int, err error) {
	addedKeys := map[string]bool{}
	for _, operation := range operations {
		key, value := operation.getRow()
		if err := api.ValidateRow(key, value); err != nil {
			return 0, convertValidationError(err)
		}
		if operation.isAdd() {
			if add := operation.mutation; add.Floor != nil && add.Ceiling != nil && *add.Floor > *add.Ceiling {
				return 0, newInvalidError("Add to key %q has floor %d, expected at most its ceiling %d", key, *add.Floor, *add.Ceiling)
			}
			addedKeys[string(key)] = true
		} else if operation.mutation != nil && (addedKeys[string(key)] || t.operationKeys[string(key)].hasAdd) {
			return 0, newInvalidError("key %q is written after Add in the same transaction", key)
		}
		size += operation.getSize()
	}
	return size, t.checkOperationBytes(size)
}

// validateAccess checks a row that a statement reads or writes.
func (t *Txn) validateAccess(key, value []byte) error {
	if _, hasOperation := t.operationKeys[string(key)]; hasOperation {
		return newInvalidError("key %q is accessed after Add or another operation in the same transaction", key)
	}
	return convertValidationError(api.ValidateRow(key, value))
}

// validateRangeAccess checks a range that a statement reads.
func (t *Txn) validateRangeAccess(start, end []byte) error {
	for _, p := range t.participants {
		for _, operation := range p.operations {
			if key := operation.getKey(); api.IsInRange(key, start, end) {
				return t.validateAccess(key, nil)
			}
		}
	}
	return convertValidationError(api.ValidateRange(start, end))
}
