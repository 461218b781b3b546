package history

import (
	"context"
	"slices"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
)

// creditUnit is the amount of every credit and debit, apart from the low bits that
// identify it. The floor is half a unit below 0, and the ceiling half a unit above one credit.
const creditUnit = 1 << 30

// statement is a few related operations of an attempt.
type statement func(*attempt, context.Context) error

var (
	snapshotStatements  = []statement{(*attempt).getRandomKey, (*attempt).scanRandomRange}
	readStatements      = append([]statement{(*attempt).getRandomKeys}, snapshotStatements...)
	readWriteStatements = append([]statement{
		(*attempt).updateRegisters, (*attempt).updateRegisters, (*attempt).writeRandomSlot,
		(*attempt).scanAndWriteSlot, (*attempt).insertTicket, (*attempt).flushWrites, (*attempt).deleteOwnSlots,
	}, readStatements...)
)

func (a *attempt) runStatements(ctx context.Context, choices []statement) error {
	for range 1 + a.random.IntN(4) {
		if err := drawElement(a.random, choices)(a, ctx); err != nil {
			return err
		}
		if err := a.simulateThinkTime(ctx); err != nil {
			return err
		}
	}
	return nil
}

// runReadWriteBody runs statements, and sometimes adds operations to the commit.
func (a *attempt) runReadWriteBody(ctx context.Context) error {
	if err := a.runStatements(ctx, readWriteStatements); err != nil || !a.drawChance(4) {
		return err
	}
	return a.txn.addOperations(ctx, a.appendRandomOperations(nil))
}

func (a *attempt) getRandomKey(ctx context.Context) error {
	_, err := a.getKey(ctx, a.drawKey())
	return err
}

func (a *attempt) getRandomKeys(ctx context.Context) error {
	_, err := a.getKeys(ctx, []string{a.drawKey(), a.drawKey()}, a.drawChance(4))
	return err
}

func (a *attempt) scanRandomRange(ctx context.Context) error {
	start, end := a.drawRange()
	return a.scanRange(ctx, start, end, a.drawRowLimit())
}

func (a *attempt) updateRegisters(ctx context.Context) error {
	keys := []string{a.drawRegister(), a.drawRegister()}[:1+a.random.IntN(2)]
	labels, err := a.getKeys(ctx, keys, a.drawChance(2))
	if err != nil {
		return err
	}
	for index, key := range keys {
		if err := a.putKey(ctx, key, parseVersion(labels[index])+1, 0); err != nil {
			return err
		}
	}
	return nil
}

func (a *attempt) writeOwnedKey(ctx context.Context, key string, isDelete bool, paddedLength int) error {
	if !a.isWritable(key) {
		return nil
	}
	a.ownedVersion++
	if isDelete {
		return a.deleteKey(ctx, key, a.ownedVersion)
	}
	return a.putKey(ctx, key, a.ownedVersion, paddedLength)
}

// writeSlot mostly deletes, so that scanned ranges are often empty.
func (a *attempt) writeSlot(ctx context.Context, group string) error {
	return a.writeOwnedKey(ctx, a.drawSlot(group, a.index), !a.drawChance(3), 0)
}

func (a *attempt) writeRandomSlot(ctx context.Context) error { return a.writeSlot(ctx, a.drawGroup()) }

// deleteOwnSlots deletes the range of the worker's slots in one group.
func (a *attempt) deleteOwnSlots(ctx context.Context) error {
	group, keys := a.drawGroup(), make([]string, slotsPerWorker)
	for index := range keys {
		if keys[index] = formatSlot(group, a.index, index); !a.isWritable(keys[index]) {
			return nil
		}
	}
	a.ownedVersion++
	for _, key := range keys {
		a.recordDelete(key, a.ownedVersion)
	}
	return a.txn.DeleteRange(ctx, []byte(keys[0]), []byte(formatSlot(group, a.index+1, 0)))
}

// scanAndWriteSlot causes write skew if range locks fail.
func (a *attempt) scanAndWriteSlot(ctx context.Context) error {
	group := a.drawGroup()
	if err := a.scanRange(ctx, formatSlot(group, 0, 0), group+rangeEnd, noRowLimit); err != nil {
		return err
	}
	return a.writeSlot(ctx, group)
}

func (a *attempt) insertTicket(ctx context.Context) error {
	key := a.drawTicket()
	if label, err := a.getKey(ctx, key); err != nil || label != "" {
		return err
	}
	return a.putKey(ctx, key, 1, 0)
}

// flushWrites also exposes the open transaction to status queries.
func (a *attempt) flushWrites(ctx context.Context) error {
	if a.hasWrites() {
		a.publishID(a.txn.ID())
	}
	return a.txn.Flush(ctx)
}

// buildCompareAndSwap overwrites key on the condition that it still has label.
func (a *attempt) buildCompareAndSwap(key, label string) []*commitOperation {
	a.recordOperation(Operation{Kind: OperationRequire, Key: key, Value: label})
	value := a.recordPut(key, parseVersion(label)+1, 0)
	if label == "" {
		return []*commitOperation{{Kind: gatewayapi.Operation_INSERT, Key: []byte(key), Value: value}}
	}
	return []*commitOperation{
		{Kind: gatewayapi.Operation_REQUIRE_EQUAL, Key: []byte(key), Value: encodeValue(label)},
		{Kind: gatewayapi.Operation_PUT, Key: []byte(key), Value: value},
	}
}

// appendRandomOperations adds commit operations on keys that the attempt has not
// written or required.
func (a *attempt) appendRandomOperations(operations []*commitOperation) []*commitOperation {
	for range 1 + a.random.IntN(3) {
		switch slot := a.drawSlot(a.drawGroup(), a.index); {
		case a.drawChance(5):
			operations = append(operations, a.buildTicketOperations()...)
		case a.drawChance(8):
			operations = append(operations, a.buildSlotCondition()...)
		case a.drawChance(3) && a.isWritable(slot) && a.isUnused(slot):
			operations = append(operations, a.buildSlotWrite(slot))
		default:
			operations = append(operations, a.buildAdd()...)
		}
	}
	return operations
}

// isUnused reports whether the attempt has at most read key.
func (a *attempt) isUnused(key string) bool {
	return !slices.ContainsFunc(a.record.Operations, func(operation Operation) bool {
		return operation.Key == key && operation.Kind != OperationGet && operation.Kind != OperationScan
	})
}

func (a *attempt) buildTicketOperations() []*commitOperation {
	if key := a.drawTicket(); a.isUnused(key) {
		return a.buildCompareAndSwap(key, "")
	}
	return nil
}

func (a *attempt) buildSlotCondition() []*commitOperation {
	key := a.drawAnySlot(a.drawGroup())
	switch {
	case !a.isUnused(key):
		return nil
	case a.drawChance(3):
		a.recordOperation(Operation{Kind: OperationRequirePresent, Key: key})
		return []*commitOperation{{Kind: gatewayapi.Operation_REQUIRE_PRESENT, Key: []byte(key)}}
	default:
		a.recordOperation(Operation{Kind: OperationRequire, Key: key})
		return []*commitOperation{{Kind: gatewayapi.Operation_REQUIRE_ABSENT, Key: []byte(key)}}
	}
}

func (a *attempt) buildSlotWrite(key string) *commitOperation {
	a.ownedVersion++
	if a.drawChance(3) {
		return &commitOperation{Kind: gatewayapi.Operation_PUT, Key: []byte(key), Value: a.recordPut(key, a.ownedVersion, 0)}
	}
	a.recordDelete(key, a.ownedVersion)
	return &commitOperation{Kind: gatewayapi.Operation_DELETE, Key: []byte(key)}
}

// buildAdd returns a credit or a debit. Most debits have a floor, and some credits a ceiling.
// Unbounded ones may not pass a pending add that they would push across its bound.
func (a *attempt) buildAdd() []*commitOperation {
	prefix := a.drawPrefix()
	number := a.allocateIndex(a.addCounts, prefix)
	add := Operation{Kind: OperationAdd, Key: formatCounter(prefix, number/addsPerCounter), Delta: creditUnit + 1<<(2*(number%addsPerCounter))}
	if !a.isUnused(add.Key) {
		return nil
	}
	isDebit := a.drawChance(2)
	if isDebit {
		add.Delta = -add.Delta
	}
	if isDebit != a.drawChance(6) {
		add.Floor = new(int64(-creditUnit / 2))
	}
	if !isDebit && a.drawChance(2) || a.drawChance(8) {
		add.Ceiling = new(int64(3 * creditUnit / 2))
	}
	a.recordOperation(add)
	if !a.drawChance(4) {
		return []*commitOperation{convertAdd(add)}
	}
	// Two operations with the same total and the same final bounds are equivalent.
	first := Operation{Key: add.Key, Delta: a.random.Int64N(4*creditUnit) - 2*creditUnit}
	add.Delta -= first.Delta
	return []*commitOperation{convertAdd(first), convertAdd(add)}
}

func convertAdd(add Operation) *commitOperation {
	converted := &commitOperation{Kind: gatewayapi.Operation_ADD, Key: []byte(add.Key), Delta: add.Delta}
	if add.Floor != nil {
		converted.Kind, converted.OptionalFloor = gatewayapi.Operation_ADD_WITH_FLOOR, &gatewayapi.Operation_Floor{Floor: *add.Floor}
	}
	if add.Ceiling != nil {
		converted.Kind, converted.OptionalCeiling = gatewayapi.Operation_ADD_WITH_CEILING, &gatewayapi.Operation_Ceiling{Ceiling: *add.Ceiling}
	}
	if add.Floor != nil && add.Ceiling != nil {
		converted.Kind = gatewayapi.Operation_ADD_WITH_BOUNDS
	}
	return converted
}
