// Package workload generates, runs and verifies wallet payments on any
// transactional key-value Store.
//
// A caller loads a Layout, runs one or more Streams on it, and passes all their
// Receipts to Verify once no payment is in flight. A payment is a pure function
// of its stream's Specification and its sequence number, so a Receipt lists only
// the payments that were not acknowledged, and Verify regenerates the others.
//
// All types are safe for concurrent use. A Layout must not change once in use.
package workload

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// AccountBytes is the size of an account's value with a 10-digit balance.
	AccountBytes = 100
	// LedgerBytes is the size of the standard payment's ledger value.
	LedgerBytes = 200
	// InitialBalance is large enough that no run exhausts an account, and keeps
	// its digit count during a run.
	InitialBalance = 5_000_000_000

	// accountDigitCount is the width of the account number in a key.
	accountDigitCount = 10
	// minAccountsPerPartition allows a payment inside every partition.
	minAccountsPerPartition = 2
)

// Layout assigns accounts to keys. Account a is in partition a mod
// len(Prefixes), so that the most popular accounts are in different partitions.
type Layout struct {
	// Prefixes holds one key prefix per partition. None is a prefix of another.
	Prefixes             [][]byte
	AccountsPerPartition int
	// OldRowsPerAccount ledger rows follow each account from the load on. No payment reads them.
	OldRowsPerAccount int
}

// NewLayout returns a layout of accountCount accounts, rounded up so that all
// partitions have the same number and at least two.
func NewLayout(prefixes [][]byte, accountCount int) Layout {
	perPartition := (accountCount + len(prefixes) - 1) / len(prefixes)
	return Layout{Prefixes: prefixes, AccountsPerPartition: max(perPartition, minAccountsPerPartition)}
}

// GetAccountCount returns the number of accounts in all partitions.
func (l Layout) GetAccountCount() int { return l.AccountsPerPartition * len(l.Prefixes) }

// GetPartition returns the index in Prefixes of the account's partition.
func (l Layout) GetPartition(account int) int { return account % len(l.Prefixes) }

// getSlot returns the account's index inside its partition.
func (l Layout) getSlot(account int) int { return account / len(l.Prefixes) }

func (l Layout) getAccount(partition, slot int) int { return slot*len(l.Prefixes) + partition }

var accountZeros = bytes.Repeat([]byte("0"), accountDigitCount)

// FormatAccountKey returns the key of the account's balance.
func (l Layout) FormatAccountKey(account int) []byte {
	digits := strconv.AppendInt(make([]byte, 0, api.MaxIntegerBytes), int64(account), 10)
	return slices.Concat(l.Prefixes[l.GetPartition(account)], accountZeros[min(len(digits), accountDigitCount):], digits)
}

// formatOldLedgerRow returns a row that sorts after the account and its rows with a lower
// index, and before the ledger rows of its payments.
func (l Layout) formatOldLedgerRow(account, index int) Row {
	return Row{
		Key:   fmt.Appendf(l.FormatAccountKey(account), "/-old/%016x", index),
		Value: appendPadding(nil, LedgerBytes, uint64(account*l.OldRowsPerAccount+index)),
	}
}

// getKeyRange returns the range that holds a partition's accounts and ledger.
func (l Layout) getKeyRange(partition int) (start, end []byte) {
	const successorOfDigits = '9' + 1
	return fmt.Appendf(nil, "%s0", l.Prefixes[partition]), fmt.Appendf(nil, "%s%c", l.Prefixes[partition], successorOfDigits)
}

// ledgerID is the part of a ledger key that follows the payer's account key.
type ledgerID struct{ streamID, sequence uint64 }

func (id ledgerID) appendTo(accountKey []byte) []byte {
	const maxSuffixBytes = 2 * len("/ffffffffffffffff")
	key := append(make([]byte, 0, len(accountKey)+maxSuffixBytes), accountKey...)
	return strconv.AppendUint(append(strconv.AppendUint(append(key, '/'), id.streamID, 16), '/'), id.sequence, 16)
}

func parseLedgerID(key []byte) (id ledgerID, ok bool) {
	rest, sequence, _ := cutLastSegment(key)
	_, streamID, ok := cutLastSegment(rest)
	var streamErr, sequenceErr error
	id.streamID, streamErr = strconv.ParseUint(string(streamID), 16, 64)
	id.sequence, sequenceErr = strconv.ParseUint(string(sequence), 16, 64)
	return id, ok && streamErr == nil && sequenceErr == nil
}

func cutLastSegment(key []byte) (rest, segment []byte, ok bool) {
	index := bytes.LastIndexByte(key, '/')
	return key[:max(index, 0)], key[index+1:], index >= 0
}

// FormatAccountValue returns "BALANCE padding".
func FormatAccountValue(account int, balance int64) []byte {
	const balanceDigitCount = 10
	return api.FormatInteger(balance, appendPadding([]byte{' '}, AccountBytes-balanceDigitCount, uint64(account)))
}

// appendPadding extends value to size bytes with pseudo-random printable
// characters, so that a store gains little from compression.
func appendPadding(value []byte, size int, seed uint64) []byte {
	const (
		alphabet      = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
		bitsPerSymbol = 6
	)
	source := newSource(seed, uint64(size))
	value = slices.Grow(value, max(size-len(value), 0))
	for len(value) < size {
		bits := source.Uint64()
		for range min(64/bitsPerSymbol, size-len(value)) {
			value = append(value, alphabet[bits%uint64(len(alphabet))])
			bits >>= bitsPerSymbol
		}
	}
	return value
}

// AdjustBalance returns the account value with delta added to its balance.
func AdjustBalance(value []byte, delta int64) ([]byte, error) {
	balance, padding, ok := api.ParseInteger(value)
	if !ok {
		return nil, fmt.Errorf("account value %q does not begin with a balance", value)
	}
	if balance+delta < 0 {
		return nil, fmt.Errorf("balance %d is insufficient for a debit of %d", balance, -delta)
	}
	return api.FormatInteger(balance+delta, padding), nil
}

// Shard selects the partitions whose index is Index modulo Count.
type Shard struct{ Index, Count int }

// AllPartitions is the shard of a process that works alone.
var AllPartitions = Shard{Index: 0, Count: 1}

// Validate reports an index that is not below the count.
func (s Shard) Validate() error {
	if s.Index >= s.Count {
		return fmt.Errorf("shard index %d is not below shard count %d", s.Index, s.Count)
	}
	return nil
}

// Contains reports whether the shard includes the partition with that index.
func (s Shard) Contains(partition int) bool { return partition%s.Count == s.Index }
