# Open: conditions on keys with a long common prefix take over 30 s

- **Found by:** the regression run of all fixed reproductions, in 5 of 5 runs at e7fbfaa9.
- **Symptom:** the commit of [the earlier bug](long-key-prefix-reads-stall-event-loop.md) causes no election, but has no outcome after 30 s. It took 11.8 s at 8d3b8301, and timed out at b76e0171 and 1f9cfa8f, in one run each. So the speed work between the first two made it worse.
- **Cause:** as before, each read through Pebble decompresses a table's top-level index again, which was 73% of the node's CPU time in a profile. The earlier fix only ended the steps in time. Which commit made the reads slower is not traced.
- **Attempt:** an `IndexBlockSize` of 32 KiB made the commit take 10.8 s, so the script passes. It was not kept: the cause remains, and it changes every table of every workload, at a cost that was not measured.
- **To try:** read separated values through the resident index, as other values are.
- **Test:** `long-key-prefix-slows-conditions` in `e2e/knownissues`, with a limit of 5 s.
