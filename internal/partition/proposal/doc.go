// Package proposal holds what a leader has asked of its quorum: log entries until they are applied,
// and confirmations of its leadership. It decides when they are passed to Raft.
//
// Each loop has one Batcher, and each leader one Queue and one Confirmations for its term. Nothing
// here performs I/O or is safe for concurrent use.
//
// The proposals of one turn are one batch. On a busy loop, a batch also waits up to 5 ms until the
// previous one is applied, so that the loop sends fewer and larger appends. On a moderately loaded
// one, entries that only finish committed transactions wait for another batch to the same voters,
// and share its syncs and packets. Switches, splits and changes of members never wait. See journal/cpu.md.
package proposal
