# Deletes took the rest of a full disk, and writes never resumed

Found by a model tester, on real processes. The release of format version 2 has it too.

## Symptom

On a full disk of 1,000 MiB, one transaction deleted rows with 350 MB of keys. Free space fell from 240 MiB to under 22, and
stayed there, also after a restart.

## Cause

Deletes were always admitted, but they take space before they free any:

1. A spilled delete is a provisional row. Once a memtable of them did not fit, every tombstone waited behind it.
2. Flushes of tombstones are faster than their compactions. With random keys they took the space for the compactions' output.
3. The log keeps every delete that is not flushed.

## Fix

1. Once half of the reserve is gone, a spill that takes a loop's unfinished transactions beyond 1 MiB of spilled writes aborts its
   transaction with `ErrDiskFull`. Each entry is checked when it is proposed, so concurrent transactions share the limit. The
   state is that of the fullest voter of a quorum that lacks space.
2. A flush that would leave less than half of the reserve first compacts the stored tombstones, if they exceed 8 MiB. The engine
   is then backlogged, which pauses spills and promotions. After 30 s without progress it flushes anyway.
3. While the leader's engine is backlogged and the partition lacks space, a commit of deletes waits, and is refused as an
   overload at its lock deadline.

The first part alone passed the tester's script, whose keys ascend. With random keys, the smaller transactions that followed the
refusal stopped at 7 MiB (1 of 1), and large ones that just fitted came within 50 MiB. Refusing every spill was rejected, since a
transaction of 400 KB has always been able to delete on an exhausted disk.

## Cost

A transaction of deletes must fit in the free space above half of the reserve. Below it, deletes run at the rate of the
compactions, and so does a node's last flush when it stops. No format changed.

## Limits

The third part knew only the leader's engine, until [a later fix](deletes-exhaust-small-disks.md).
With two disks of 800 MiB beside one of 1,400 MiB, writes resumed (1 run).
The 1 MiB applies per leading loop, and a new leader counts 256 KiB for each transaction that it inherits.

## Tests

`TestExhaustedDiskAbortsLargeDeleteAtItsNextSpill`, `TestExhaustedDiskBoundsSpillsOfConcurrentTransactions` and
`TestDeletesWaitWhileEngineOfFullDiskIsBacklogged` fail without the fix. `TestFlushOnExhaustedDiskCompactsStoredTombstonesFirst`
failed in 3 of 4 runs without it, since Pebble's own compactions sometimes keep up.
