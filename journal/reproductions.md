# The reproductions of earlier bugs, after the protocol changes

The scripts that reproduce bugs on real processes had not run since session leases, renewed permits, the new replication
and stop receipts. The first run was of 0834f46b, unchanged, four at a time on eight CPUs of a shared machine. Later runs
were of commits up to 7a71362b. Steal time was 0 to 65%, and a run above 5% is disturbed.

## The 114 bugs that 702112f had fixed

| Result | Count |
|---|--:|
| Passed unchanged in the first run | 100 |
| Failed in its set-up in the first run, and passed unchanged in every repeat | 3 |
| A regression, now fixed; passes unchanged | 1 |
| Passed after an adaptation of its set-up | 6 |
| Obsolete, since it needs a program of format version 1 or 2 | 2 |
| **Failing** | 2 |

None showed a loss or a wrong answer. A pass can also mean that a change has moved the script's timing. Only for the
three scripts that wait for a `TakeOver` was the trigger checked again.

**The regression** is [`peer-dials-exhaust-descriptors-and-stop-node`](bugs/peer-dials-exhaust-descriptors-and-stop-node.md).

### Failed set-ups

| Script | First run | Repeats |
|---|---|---|
| `client-never-replaces-silent-connection` | A node of another script dialed a reused port, so `cluster init` refused. Each script now gets its own network namespace | 2 of 2 pass |
| `node-list-shows-wiped-node-as-caught-up` | A wiped node had not caught up after 20 s | 8 of 8 pass, with 320 replacements |
| `redispatched-commit-shed-applied-twice` | A round exceeded its 60 s | 5 of 5 pass, in 26 to 47 s. 702112f took 28 s |

The last two overlapped an overload benchmark on the same CPUs, and the load average reached 470. Their nodes' logs were not
kept, so that cause is inferred.

### Adaptations

No check was changed.

| Script | Change | Reason |
|---|---|---|
| `logged-commit-dropped-as-late-reports-no-effects`, `shed-prepared-commit-leaves-half-payment`, `switch-timeout-sheds-logged-commit` | Import `PeerMessage` from `peerpb`, and print each `TakeOver` | The type has moved |
| `abandon-with-stale-restore-record-deletes-live-rows` | Seven nodes, of which four lose their disks. One partition is moved to the two without metadata | Five nodes now all hold a metadata replica |
| `cut-off-gateway-reports-own-token-as-foreign` | Wait for format `4 of 4` | It waited for `3 of 3`. Its token still comes from 2b5ac65 |
| `restore-into-same-identity-misreports-outcomes` | Run `node confirm-copy` on the reverted directories | Copies of all disks no longer serve by themselves |

### Obsolete

`status-expired-after-upgrade-when-nodes-unreachable` and `upgrade-from-676a0ee-reports-commits-as-aborted` upgrade format 1 or 2
node by node. Both pass with 702112f as the earlier build, which no longer has their original trigger. A new script checks the refusal for
2b5ac65, 676a0ee and b5b7aaa. Each client gets `the client is of format version 1 or 2, but node 1 serves versions 3 to 4: upgrade the client`,
and writes nothing. An upgraded node logs `it cannot be upgraded node by node: stop all nodes, and start them with the new build`.

### Failing

Both are benchmarks whose load is a multiple of the measured capacity, and this build's capacity is higher.

`overload-leaves-outcomes-unknown` passes only if three attempts leave no outcome unknown at a deadline of 1 s. It passed 1 of 5 runs.

| Build | Steal time | Offered per second | Unknown outcomes |
|---|---|---|---|
| This | Beside three other scripts | 50,000 | **3,603** |
| This | 14% | 98,000, 114,000 | 0, **28** |
| 702112f | 3% | 65,000, 89,000, 89,000 | 0, 0, 0 |
| This | 5% | 120,000 | **1** |
| This | About 25% | 77,000, 30,000, 61,000 | 0, 0, 0 |
| 702112f | 40% | 15,000 | **1** |
| This | 40% | 30,000 | **29** |

The driver was late with 29,000 to 81,000 arrivals in each of this build's attempts. The cause was not traced, and these runs do not exclude a regression.

`second-crash-during-catch-up-fails-payments` failed 22,049 and 19,510 payments unchanged. The driver now refuses arrivals beyond 32,768 in
flight, which one stall of 2 s about reaches, so the copy has `--client-in-flight 1000000`. It still passed none of three runs. Of their seven attempts:

- four failed no payment, and their slowest took 12 to 23 s;
- one shed 12,475, at 18,500 payments/s and 10% steal time;
- two ended without a report. One had lost its majority, which is the known issue of a failure before the returning replica votes, and the other looked the same.

Both runs of 702112f ended without a report in their first attempt, so they give no comparison of the shedding.

## The faults that were known at 702112f

Of their 19 scripts, 14 pass unchanged and 5 fail. Every test named below passed in one run.

### Losses and wrong answers

The one script passes.

| Fault | State | Test |
|---|---|---|
| `aborted` for another cluster's commit | Fixed | `TestClusterWithRowsReportsForeignTransactionAsExpired`, `TestClusterDoesNotReportCommitOfAnotherAsAborted` |
| Clocks that are ahead after an accepted loss | Fixed | `TestLossCountSeeds`, `TestParticipantWithFastClockReportsLostCommitAsExpired` |
| A moved replica's rows are deleted | Fixed | `TestPartitionResumesFromRemovedReplica`, `TestRemovedReplicaIsKeptUntilLostDisksAreBack` |
| A listed read-only commit reads as `aborted` | Fixed | `TestListedReaderSeeds` |
| Damage to the log's last second | Fixed; a damaged last write on every disk is in the fault model | `TestDamagedLastWriteLosesNoCommit`, `TestDamageBeforeTrailerSyncIsReported` |
| Two old disks | Fixed; rollbacks that keep the files' identity are in the fault model | `TestOutdatedCopiesOfAllDisksDoNotServe`, `TestNodesMoveToNewVolumes` |
| A changed, unanswered `Execute` | Fixed where a node sees both; the rest contradicts no answer | `TestGatewayRefusesChangedUnansweredStatement` |
| The loss report omits old half payments | It names their range and period | `TestReportNamesRangeAndPeriodOfPaymentLongBeforeSplit` |
| `--confirm` prints "all kept" | Fixed | The script, `TestReportClaimsAllCommitsOnlyForConfirmedDisks` |
| Tentative reads compare with the latest version | Fixed: the comparison is gone | None of its own |
| Commits after a certificate's expiry | Fixed | `TestExpiryEndsClientConnections`, `TestExpiryEndsConnectionsOfNode` |
| A BOM or comment in a split-key file | Fixed | `TestReadFileRejectsInvisibleCharacters` |
| `additionIndex` stays 0 | Real, and fixed | `TestSupersededLearnerSeeds` |

### Pressure

Two of five scripts pass. Each ran alone on the eight CPUs.

| Fault | State | Observation |
|---|---|---|
| `starved-node-keeps-leaders` | Fixed | No failed payment, and a slowest of 183 ms, at 6% steal time. `TestStarvedNodeShedsItsLeaders` |
| `starved-client-misses-renewals` | Fixed | All 60,000 transactions survive. The slowest commit took 23.5 s |
| `starved-node-cannot-drain` | **Open** | All 60,000 survive, but the slowest commit took 9.5 s at 13% steal time and 31 s at 45%, against 1 s |
| `many-clients-do-not-recover` | **Open** | See below |
| `overload-driver-saturates` | **Open** | Goodput was 0.06 and 0.11 of the capacity, against 0.3, without disturbance. The driver used all its four CPUs, and half of the arrivals were late |
| A node reports its queueing as a slow network | Fixed | `TestNodeJudgesItselfAgainstItsPeers` |
| 1,500 partitions with `--concurrency 4096` shed most payments | Not seen again | One run of 10 s at 31% steal time: 161,817 committed, none failed, slowest 3.7 s |
| 12 two-core nodes with `--concurrency 2048` | Not run | It needs 24 CPUs |
| A payroll raises the p99 to 1.6 s | Reduced, with the batch priority | `TestBatchWorkSparesPayments`. One large transaction still [delays payments](large-commit-pacing.md) |

**3,000 clients still collapse after a pause of 2 s at 80% of their capacity.** In three undisturbed runs, 65, 34 and 30% of the payments committed
within a second. The two that were followed further did not recover at half of the capacity, with 175 and 0 such payments per second and a slowest of 30 and 38 s. The data verified.

- With `--hot-payee-rate 5` instead of 100, 97% committed in time, in one run at 9% steal time. The collapse thus seems to need keys that are read for update 100 times a second.
- The driver's four CPUs and the nodes were saturated. One node had 3,390 open transactions, about 900 of them waiting for locks, and per second refused 1,700 at busy keys,
  redirected 8,000 requests and committed 1,400.
- The driver's time was spread over checks of unanswered calls (19%), requests for permits (15%), the runtime's timers (13%), renewals (11%) and releases (6%).
- **Wrong guess:** that the probes of followers sustain it. Without any, 28% committed in time and it did not recover. A second such run passed, but at 27% steal time and under a third of the load.
- The likely cycle, not verified: the saturated driver lengthens lock hold times, the busy keys serve less than their arrivals, and those payments fill each client's 11 slots and keep the
  driver busy. Clients with their own CPUs were not tried.

### Correlated failures

Three of five scripts pass. The two others have no safe fix with three replicas.

| Fault | State | Test |
|---|---|---|
| `zone-outage-puts-majorities-in-one-zone` | Fixed | `TestZoneOutageSuspendsReplacementUntilDeclaredLost` |
| `crash-during-upgrade-stops-returned-majority` | Fixed | `TestThreeVotersServeAfterCrashDuringUpgrade`, `TestFiveVotersServeAfterCrashDuringUpgrade` |
| `city-loss-recovery-is-sequential` | Fixed | The script: 9,000 partitions serve after 14 s |
| `demoted-intact-replica-cannot-restore-majority` | Open with three nodes | |
| `restart-after-peer-death-blocks-partition` | Open with three replicas, and absent with five | `TestFiveVotersTolerateRestartsAfterEachOfTwoDeaths` |

### The environment

All eight scripts pass. `gateway-lacks-gzip-and-health-list` did so in its second run: in the first, at the load average of 470, its node
did not answer `cluster init` within 20 s. 100 further foundings had no failure.

| Fault | State | Test |
|---|---|---|
| Names and addresses | Fixed | Two scripts, `TestDialTriesEveryAddress`, `TestSlowLookupOutlivesItsCaller` |
| File systems | Fixed; no real quota was tried | Four scripts, `TestCheckFreeBytes`, `TestOnlyInterruptedSyncIsRepeated`, `TestSyncDirectoryIgnoresOnlyMissingSupport` |
| Certificates and gRPC | Fixed | Two scripts, `TestAuthorityWithDamagedContentIsRefused`, `TestGatewayAcceptsGzipAndListsHealth` |
| A PEM file with a BOM | Fixed | `TestPEMFilesOfWindowsEditorsWork` |
| The gateway lacks `TCP_USER_TIMEOUT` | Fixed | `TestWrappedConnectionHasUserTimeout` |
| The cache ignores `memory.high` | Fixed | `TestThrottlingLimitIsLowestOfAncestors` |
| Stack traces in warnings | Fixed in b7adea32 | None |
| `handoffdb_ready` omits a check | Fixed | `TestDecommissionedNodeAnswersHealthChecks` compares both in one state |
| The memory of `scan --output json` | Fixed: it streams | `TestDataCommands` checks the output, but not the memory |
| `txn list` beside a paused node | Fixed | `TestShortTransactionIsListedBesideSilentNode` |

### The console

It has no scripts. These tests use a browser.

| Fault | State | Test |
|---|---|---|
| No load, size, busy key or backup age; an unexplained count | Fixed | `TestConsoleNamesBusiestPartitionAndKey`, `TestConsoleShowsLastBackupAndLagOfEachFeed`, `TestConsoleStatesWhatItsCountsOmit` |
| Narrow pages, and the badges' contrast | Fixed | `TestConsoleIsLegibleAtEveryWidth` |
| A filter that cannot be cleared | Fixed | `TestConsoleClearsFilterThatMatchesNoNode` |
| The age of a stale page | Fixed | `TestConsoleNoticesFrozenServingNode` |
| Leader changes omit the metadata partition | Fixed | `TestConsoleListsLeaderChangeOfMetadataPartition` |

## The run at e7fbfaa9

Each script ran once, on three or four CPUs of a shared machine. Two had an adapted set-up, with the same check: one expects format version 5, and one has a fault that is 4 s longer.

| Scripts | Passed |
|---|---|
| Losses and wrong answers | All 27 |
| Fixed before 1adb5090 | 120 of 123. Two more failed in their set-up, and passed on eight CPUs. [One shows a regression](bugs/long-key-prefix-slows-conditions.md) |
| Running majorities | 12 of 15. Two have no safe fix with three replicas, and one expects commits on two of five |
| Limits and disks | All 7 |
| Archives and connectors | All 21 |
| Switches, slow links and saturation | Not run as a set. The starved client's script [still fails](where-time-goes.md#the-targets) |
