# Independent check of the late changes of format version 4

## Problem

The changes after 0834f46b had no tester other than their authors. Each was read for losses, leaks and wrong answers, and the likeliest
faults were tried on real processes. The host had up to 67% steal time, so no latency here is a measurement.

## Finds

No committed transaction was lost, and no answer was wrong.

| Find | Cause | Fix and test |
|---|---|---|
| Disk shortages of 20 s each minute ended a named snapshot, which only one of a full minute may do. Found by reading, and reproduced in the simulator | An idle leader ticks once a minute, and took two samples for one shortage | It keeps ticking during a shortage. `TestRecurringShortShortagesKeepNamedSnapshot` |
| After SIGSTOP to both processes of a node and SIGKILL to the parent, the next start waited without end. It logged nothing, and ignored SIGTERM | The stopped memory holder kept the I/O lock | The holder's parent-death signal is SIGCONT. `TestStoppedHolderReleasesDirectoryOfKilledOwner` |
| `export` waited without end for a lost majority, and refused `--timeout`, which the manual listed as a common flag | It had no such flag | `--timeout` bounds the wait for the next row, with the code of `feed read`. `TestExportWithoutMajorityEndsAfterTimeout` |
| `TestPartitionsResumeAfterCrashRightAfterReturn` had become weaker: it passed with every promotion delayed by 50 ms | Its new wait for queued promotions applied to any number of runs | At most a tenth of the runs may wait. 2 of 60 do, and 58 with that delay |

SIGKILL as the parent-death signal was rejected. It is sent when the creating thread ends, so the holder could end before the parent's other
threads, and the delay that it removes would return. `export` has no default timeout, since batch work may rightly wait for longer than 30 s.

## The cost of asking all metadata voters

Five nodes with three replicas: node 1 gets SIGTERM, and nodes 2 and 3 are killed and restarted together.

| Time from the stop to the restarts | Metadata partition asks all voters | It omits one, as before 694138cd |
|---|---|---|
| 1 s | The partitions on nodes 1 to 3 wait for node 1, whose stop receipt cannot be read | They serve within 2 s |
| 10 s | They serve within 2 s, and within 4 s if all four others restart | Not run |

One restart after 1 s is unaffected. The rule stays, since the omission allocated a partition ID twice, and `docs/failures.md` states the cost.

## Checks without a find

| Subject | Check |
|---|---|
| Five voters | All five nodes killed and four restarted: with intact disks, one empty, one old, and after a change from three replicas. Rows, a split and the replica check were right |
| Metadata with three replicas | The same with intact disks. It waits, names the node, and serves after `partition recover --lost-nodes` |
| Follower reads, interrupted deletes | Three runs of 100 s on five nodes, one with three replicas, under kills, pauses, wipes, splits and switches. All 117 scans from followers equalled the leaders'. Nine killed deletes stayed listed as `deleting` |
| Archive and feeds | The same runs, with a base copy every 6 s. Each restore equalled the store, and each `--as-of` restore a named snapshot of that timestamp. `verify --feed` passed |
| Gossip, pings, history points beside 702112f | 64 partitions upgraded under `verify` of both releases, with downgrades, kills, absences of 7 s, splits and a restart of all nodes. Each node listed the same partitions after each step |
| `skip_token_reuse_check` | `verify` with all kinds of fault committed 667 gateway transactions, and sets it for half of them. By reading, the Java client ends a transaction after a failed call, and replays under a new ID |
| Memory holder | Five signals to the process group with an immediate restart, six to the holder alone, a stop as PID 1, a clone of a paused node, the race detector, and builds for arm64 and macOS. No script or manual finds a node by its name |
| The setup of `TestKnownIssueRepeatedPausesExtendHold` | Its assertion is unchanged, and 100 seeds pass |

In the first of the three runs, 1,187 payments failed, the first on the lock queue of the hottest account, at 36% steal time. With uniform payees, none of
50,349 failed at 67%. The second run had no payments, since a kill ended the benchmark at its start.

## Only read

The dropped tails of five voters, a divergence within one term, the repeated loss report, the dropped pre-vote, the Java client, and the holder under
systemd, seccomp or an OOM kill. The archives used a directory, and not S3.
