# A copy that delayed its node's pings restarted without end

**Found by** a model tester, on real processes.

**Symptom.** An empty node behind a link of 20 Mbit/s with a queue of 1 s received 288 MiB for 62 MiB of rows in 129 s, and completed none of its 8 replicas.

**Cause.** The chunks in flight delayed the pings beyond their timeout of 650 ms. Both sides ended every transfer with an unreachable peer, and the transfers began again at their first chunk. Any cut of half a second had the same effect.

**Fix.** A transfer ends only if its peer's process has changed, its connection has closed, or no ping of any age has arrived for the dead timeout. The timeouts of chunks and pulls cover one-way cuts, as before. The rebuild then took 28 s and 64 MiB, where the link needs 26 s.

Two simpler rules were rejected. A peer whose pings are late throughout a copy is *dead* after 5 s, so that state would end the copy too. The chunk timeout alone grows fourfold with each transfer that it ends, so the last transfer from a failed sender would wait for minutes.

**Cost.** After a failure that closes no connection, such as a power loss, a transfer ends after about 5 s instead of 0.5 s. It holds its slot until then, once: an unreachable node gets no further offer.

**Tests.** `TestSnapshotContinuesWhilePingsAreDelayed` and `TestSnapshotContinuesAfterShortCut` in the simulator fail without the fix. `TestSnapshotEndsAfterItsSenderIsCutOff` checks the remaining limit.
