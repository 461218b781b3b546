# An overloaded node kept the locks of a silent client for 6 s

**Found by** a model tester, in the simulator: with 300 clients at ten times the capacity, a client that was cut off blocked a waiter for about 6 s instead of 2.

## Cause

The clock of all leases ran at a quarter speed while the node's backlog exceeded 2,048 callbacks, or a queue's delay 100 ms, because a renewal might be in a socket.
A renewal passes no loop queue, though. It is late only if the reader of its own connection has paused for the backlog.

## Fix

The reader reports that pause with the connection's session. Only that session's silence is discounted: to the time since the pause, and at most to a quarter, as before.
The slow clock is gone.

A first version also subtracted the loops' queue delay. It released the lock after 1.8 to 3.04 s in 20 seeds, and protected no renewal.

**Tests.** `TestOverloadedNodeReleasesLocksOfSilentClient` was an expected failure. The simulator never pauses a reader, so `TestPausedConnectionExtendsOnlyItsOwnSession`
covers that part in `internal/txn/lease`.

**Cost.** A client that is itself over a second late with its renewals no longer gains time from the node's overload, and loses a lock for which another waits.
