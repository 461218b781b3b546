# Background reads and syncs stalled a node with few cores

**Found by** the first run with data of eight times a node's memory ([data-beyond-memory.md](../data-beyond-memory.md)).

**How it showed.** At 7,000 payments/s, one-core nodes had a p99 of 313 and 936 ms, while they used about 0.8 of their core.

**Cause.** Cold rows are read by background goroutines. Go takes the processor from a system call only when its monitor thread sees the same call twice.
`PaceRuntimeMonitor` keeps that thread at its period of 10 ms, to save wake-ups. So each read kept a processor for as long as it waited, and so did each sync of
a table. On one core, that is the same as waiting on the event loop.

**Fix.** The files of `disk/volume` release the processor before a sync, and before a read that `RWF_NOWAIT` has refused. The p99 was then 39 and 47 ms.

| Alternative, none of them run | Why not |
|---|---|
| Let the monitor thread run freely | It cost up to a fifth of the CPU time at a low rate ([io-path.md](../io-path.md)) |
| More processors than cores | Compactions and the collector would use them too |
| Probe again after a timer | An idle process's timers take 1 ms, and it does nothing for syncs |

**Test.** `TestReadAtReturnsCachedAndEvictedBytes` covers the new reads' results. No test fails without the fix, since only the timing differs.

**Cost.** A read that waits may wake a thread. The CPU time per payment rose by about 8% in those runs. Two more internal functions of the runtime are linked
by name. macOS is unchanged, and so are writes to the page cache, deletions, and the syncs of directories.
