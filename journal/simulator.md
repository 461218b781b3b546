# The simulator

## Problem

Switch, commit, recovery and membership changes interact in windows of about one round trip.
Real processes reach few of those windows per minute, and a failure cannot be repeated. We
wanted to run the production node and client, unchanged, through many such windows per second.

## Choices

- **Coroutines for the client.** The client blocks, so each task is an `iter.Pull` coroutine
  behind `platform.Platform`. A hand-written model client would have left the commit driver,
  the router and the rebuild untested. It was not built.
- **Crashes inside a turn.** A trigger fires within `Send` or `Append`. It takes the crash
  image at that instant, and the rest of the turn runs without effect. No hook in the node is
  needed. Timers alone would rarely hit a step that lasts 100 µs.
- **A subset of faults per seed**, with thresholds lowered at random. A cut either loses its
  packets or delivers them afterwards, as TCP does. Bugs 5 and 8 need such late appends.
- **A membership profile.** After 40,000 uniformly drawn seeds had passed, we combined a dead
  timeout below 200 ms with moves, splits and damaged disks. That failed 2 of 10,000 seeds
  (bug 7), and then 1 of 25,000 (bug 8). A quarter of the faulty seeds now use it.
- **Planted bugs as build overlays.** A mutant counts only if it compiles, and if the failing
  seed passes without it.
- **Convergence after a restart.** Engines differed on the first run, because applied writes
  wait in a buffer. The check now cuts the power of all nodes and restarts them without a
  buffer. It thus misses a difference that exists only in a buffer.

## Product bugs found

Seeds are not listed, since any change of the code gives a seed another run.

| # | Symptom | Cause | Fix | Failing seeds |
|---|---|---|---|---|
| 1 | No leader, for good | A new leader applied its own demotion and stepped down within its term. Its followers still saw a healthy node | A leader must be a voter in the newest known descriptor | 1 of 5,000 |
| 2 | Raft panic: commit index beyond the log | A replica moved off a node and back in one term. A delayed acknowledgement of the old replica counted for the new, empty one | Such a heartbeat is answered with a recovery probe, which starts a new term | 1 of 5,000 |
| 3 | No leader, for good | A recovering voter took a learner's log as its floor. Ignoring learners was unsafe too: a demotion could commit on the demoted voter, leaving entries on one voter only | An entry that leaves two voters must reach both; learners are no floor | 2 of 5,000 (by symptom) |
| 4 | No leader, for good | The voter that set the floor was rolled back to before a split, so it had no replica and never probed | A replica below its floor probes, and a probe creates the replica | 1 of 12,000 |
| 5 | **A replica lost rows** | A replica applied a split while it received a snapshot, which then replaced the range from before the split | A split cancels the snapshot | 1 of 25,000 |
| 6 | Every new transaction expired | One ID from the future, and a leader's clock that was ahead at two ticks, moved the retention watermark into the future | Every tick bounds each mark | 1 of 25,000 |
| 7 | No leader, for good | A learner held its promotion and later entries without knowing of the commit, and the leader was wiped. The first fix of bug 3 had left this open | A learner receives its promotion only once that is committed | 2 of 10,000 |
| 8 | No leader, for good | A delayed append of a wiped leader's old process hid its restart from the only current follower | A probe from the leader makes a follower forget it | 1 of 25,000 |

The comparison of engines found bug 5. Bugs 5 and 6 have scripted tests, which fail without
the fixes. The others rely on random seeds, and the fixed subset is too small to find them again.

The simulator missed a bug that review found: a checkpoint during the installation of a
snapshot logged the snapshot's commit index with the old entries. It also never found a bug in
the transaction layer or the client.

The history checker had two false positives. A rebuilt transaction may serialize after a later
absence of a key that it read as absent (2 of 1,000 seeds). A condition may fail after a status
query has already reported the abort (1 of 25,000).

## Assumptions that failing seeds exposed

In these three cases we changed the simulation, not the product.

- **A client connection does not duplicate a request.** The client reports "no effects" when a
  node sheds the only copy of a one-shot commit. A duplicate from the network then committed.
  TCP excludes that, so this one kind of request is exempt from duplication.
- **A wrong clock is corrected within the retention.** The seed behind bug 6 kept failing after
  the fix, because a leader's clock stayed ahead for 7 s with a retention of 4.5 s. In
  production that takes 24 hours. A jump now lasts at most a quarter of the retention.
- **One transaction fits in a loop's buffer.** With a 4 KB buffer and many partitions, the final
  read was shed until its timeout. Seeds with a small buffer now have at most four partitions.

With a short retention, an outcome can expire before its client learns it. The checker then
gets the outcome that the replicas applied.

## Measurements

At commit d614fb3, on a shared 32-core machine with a load average of about 50:

- Seeds 1 to 20,000 passed in 153 s on 12 threads. They covered 49 simulated hours, 1.6 million
  committed transactions and reads, 86,411 sealed switches, 50,185 installed snapshots, 35,703
  demotions, 9,161 damaged disks and 7,349 losses of all nodes. The rarest step had 972 faults.
- The 300 default seeds took 7.1 s on 2 threads, or 47 ms of CPU each.
- 200 seeds, each run twice, had equal trace hashes and counters.
- The planted bugs took 33 s on 11 threads:

| Planted bug | Failing seed | Reported as |
|---|---|---|
| Acknowledging before sync | 23 | Two leaders in one term |
| Dropping read locks from a handoff | 6 | Dependency cycle |
| Reusing a consumed handoff | 52 | Stale read or lost commit |
| A status answer without a fence | 43 | Status disagreement |
| A duplicate prepare | 102 | Aborted read |
| Voting from an old disk | 324 | Lost update |
| Flushing rows without their applied index (added later) | 381 | Replicas differ |

## Not covered

Callbacks never run concurrently, so data races are out of reach. So are Pebble, the log's
file format, the transport, CPU overload, and limits that need many transactions or megabytes.

## 100,000 seeds

The first run of that size, at `4c6c1bf`, failed two seeds. Each now has a test in `internal/partition`.

- **Two leaders in one term.** A candidate whose log held a demotion won with the departing voter's vote, and its disk was
  then rolled back. The demotion had committed, so its recovery asked only the other voter, which had not seen the term.
  Like its acknowledgements, a departing voter's vote is now ignored.
- **A planned switch lost two contexts.** The old leader learned of the new term from a reply, before the target's request
  for its vote. It ranked first, campaigned at once, and deposed the successor just after that had consumed the handoff. A
  follower that has only heard of a term now waits as long as one that voted in it.

Seeds 1 to 100,000 then passed with the code of `b8a21a2`, in 9 minutes on 12 cores.

## Three failures beyond the default seeds

| Seed | Failure | Fix |
|---|---|---|
| 783 of `TestPlacementSeeds` | An operator moved a replica onto a node that was being decommissioned. The controller, acting on an observation from before that, removed the node while it was a voter. One wiped disk then left the partition waiting | `Admin.MoveReplica` first asks its destination, and refuses a drained one. `partition move` already did, so only the simulator and `verify` could cause this. Letting the drained node ignore the move instead stalled decommissions in 6 of about 1,200 seeds |
| 535 of the same, after that fix | A new leader whose own disk was slow became idle before it served, and did no background work for a minute | It is ticked again when it starts to serve |
| 9925 of `TestGatewaySeeds` | A leader that had been paused and deposed reported a range from before a split, so a gateway refused a valid token | Before it refuses, the client reads the range's first key, which a deposed leader cannot answer |

None lost data. The first and the last have a script that fails without the fix; the second has none.
