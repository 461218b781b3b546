# Point reads that never wait on a loop

## Problem

Rows were prefetched only while more than 3% of file reads were slow, and only after 64 of them. A lone cold row therefore
stopped its loop, and so did the first cold rows after a quiet period. The simulator hid this: its engine reported disk
reads as soon as any row was cold. Beyond 256 prefetches, requests also read on the loop.

## Decision

The engine's direct reads of tables made an exact test possible. `Probe` is a point read whose file reads use `preadv2` with
`RWF_NOWAIT`. A warm row lands in the value cache, so the `Get` that follows reads no file. For a cold one the kernel begins
the read, so the rows of one request load in parallel. The monitor and its five constants are gone, and prefetches beyond the
limit now wait in a queue.

| Alternative | Why not |
|---|---|
| Probe on the connection's goroutine | Not run. One client's reads would share a core, and that goroutine cannot see provisional writes |
| Fail inside the statement, and run it again | Not built. Every caller of `Get` would have to undo its locks and reservations |
| `mincore` before each read | Not run. It needs a mapping of each table, and a second system call |
| Decode each appended entry for its keys | Not run. A follower would decode a handoff twice. It now only walks the fields of commits and prepares |
| A blocking read where `RWF_NOWAIT` is refused | It would stall loops silently on such file systems. They get a background job per row instead |

A first version let followers probe uncommitted provisional writes, which only a leader's lock test reads. Both followers
then held the partition for the 80 ms of the simulated read, and the new test of lock tests failed.
