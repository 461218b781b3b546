# A burst of large gateway reads pauses its own answers

Open.

- **Found by:** the [floods](../floods.md), and then traced with counters on one real node without TLS.
- **Symptom:** of 2,560 concurrent reads of 1 MiB on ten connections, none was answered for 0.5 to 1.5 s in the middle of the burst, which took 7 s (3 runs on 3 CPUs). The flood, with TLS, had a pause of 5 s. A small read on another connection took at most 0.45 s.
- **Cause:** a gateway learns a result's size only by reading it. Without memory, it discards the result, reserves its size and reads again. That second read queues at the node behind all first ones, on the gateway's one connection. In the pause, 128 second reads held all 128 MiB, while over 1,000 first results arrived and were discarded.
- **Not built:**
  - A second connection for the repeated reads would end the pause, but doubles a gateway's connections. A new caller's large read would still wait behind the burst.
  - A limit on first reads would make small ones wait behind those that are blocked by a lock.
  - A request that returns only the size of a large result removes the double transfer too. It changes the protocol, and adds a round trip to a large read.
- **Test:** none. The length of the pause depends on the machine.
