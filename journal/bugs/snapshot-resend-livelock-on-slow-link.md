# An empty node was never rebuilt over a slow link

**Found by** a model tester, on real processes.

**Symptom.** At 100 Mbit/s, a node received 1,039 MiB for 256 MiB of rows in 91 s, and completed none of its 8 replicas.

**Cause.** The receiver repeated a pull every 300 ms, and the sender answered each with the chunk, whose first copy was still queued on the connection. The duplicates delayed the next chunk further, until the timeout of 5 s restarted the transfer.

**Fix.**

- The receiver repeats a pull only after the reply to a probe, which travels behind the chunk. The probe is a pull for an unknown transfer. Both releases answer that, so the wire format is unchanged, and only the receiver needs this version.
- The timeout of a chunk is four times the longest recent wait for one from that node, from 5 s to 5 minutes. A wait that timed out counts too.
- An offer uses the data connection. Behind other transfers' chunks it expired before it arrived.

A backoff alone was rejected, since it sends duplicates whenever the queue grows.

**Cost.** A lost chunk is repeated one round trip later. After slow chunks, a reachable sender that answers nothing is given up later.

**Test.** `TestSnapshotCompletesOverLinkThatQueuesChunks` in the simulator.
