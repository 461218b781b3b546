# Checking histories

## Problem

The simulator checks about 50 transactions per seed, and `verify` up to millions. A
search for a serial order, as porcupine does, is exponential in the concurrency.

## Choice: a dependency graph with a known version order

The workload makes each key's version order known, so a check is a topological sort.

- Shared keys are written only after being read, with the version plus one.
- Blind puts and deletes go to keys of one worker, which leaves a key alone while an
  earlier write of it has an unknown outcome.
- Each `Add` has its own bit, so a sum shows exactly which credits it includes.
- A read of an absent key does not name a version. Real time leaves a few candidates,
  and the checker adds an edge whenever dependencies exclude one side of a gap between
  them. It does not branch, so it is sound but not complete. It agreed with porcupine
  on all of 10,000 random histories of 8 transactions, valid and invalid.

`BenchmarkCheck`, on a shared AMD EPYC: 0.11 ms for 50 transactions and 11 s for a
million, with three keys and a delete for every put.

A wrong guess: a transaction was taken to serialize at a version that was current when
its read returned. A client-side rebuild validates by value, so it may serialize at a
later absence of the same key. The simulator reported that false cycle.

## What node faults alone do not find

Seven bugs were planted, one at a time, and `verify --duration 40s --seed 1` ran once
on each.

| Planted bug | Node faults | With 1% of responses and commit notifications lost |
|---|---|---|
| Handoff without read locks | found | not run |
| Handoff without range locks | found | not run |
| Status without a fence | found | not run |
| Duplicate commit is executed again | missed | found |
| Snapshot read ignores prepared writes | missed | found |
| `Get` ignores prepared writes | not run | found |
| `Get` without confirming leadership | missed | missed |

A run has a few dozen node faults, and few of them fall between a commit's durability
and its acknowledgement. `verify` therefore also loses messages at the client. The last
bug needs a request to a leader that clients have already left; an end-to-end test
sends that request directly, and finds it.

## Stalls are findings too

The first runs were verified, but had steps of several seconds without any fault.
Listing the blocked transactions showed that nothing expired on a partition that
switched more often than it swept, and that a cancelled commit kept its locks on
unprepared participants. In 20 s with planned switches only, 778 and 2,500 transactions
committed in two runs before the fixes, 3,890 with the first and 6,484 with both.
