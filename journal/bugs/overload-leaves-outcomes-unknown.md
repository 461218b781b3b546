# An overload with drains left outcomes unknown

**Found by** a model tester, with `bench overload --factor 4 --timeout 1s --drain-interval 500ms`. Five runs on six CPUs left 77 to 1,382 commits
with an unknown outcome.

## Cause

Traces of the loops and the client showed idle nodes beside a client with 35,000 goroutines. Only a node's report of a lasting overload kept the
client's queue short, and it never came. It needs stale calls, but with a deadline of 1 s a call is refused just before it is stale. It also needs
1.5 s of saturation, and a drain ended that first.

So each excess call waited for 500 ms, and each switch woke thousands. One garbage collection then took a second. Meanwhile the queue admitted calls
that had waited for up to 499 ms, and these missed their deadlines after sending their commits.

## Fix

The client measures for how long its calls have arrived at over twice the rate of a loop's grants (`excessDetector`), and that time follows a leader
to its next loop. Once it exceeds half of what a call may wait, the call is refused at once if 512 others wait, and otherwise after a quarter of that wait.
A stall, or one burst, adds at most 100 ms to that time.

| On four CPUs | Unknown outcomes per run |
|---|---|
| Deadline 1 s | 0 in nine runs. Goodput was 0.66–0.98 of the capacity, against 0.46–0.63 before on six CPUs |
| The same before the last change, which scaled the wait from a fixed 125 ms | 0, 0, 0 |
| That build with a deadline of 1.5 s; of 3 s | 0; 0, 0 |

**Cost.** A surge above twice the capacity is refused sooner: with a deadline of 1 s after about 300 ms, instead of 670 ms at factor 4. A client without
processor time can still miss any deadline, as in `many-clients-collapse-goodput.md`.

**Tests.** `TestExcessKeepsQueueShortAcrossSwitch` and `TestExcessAdmitsNoCallNearItsWaitDeadline` in `internal/router` fail without the fix.
Two others in their file check that stalls and a shorter surge refuse nothing.

## Earlier changes

They reduced the unknown outcomes of 30 simulated runs from 135 to 21, but left up to 1,156 on real processes.

| Cause | Change | Test |
|---|---|---|
| Bursts after a change of leader | See `admitted-payments-time-out-during-switches.md` | |
| A loop is idle while a switch parks its requests. In the simulator it admitted 260 payments in one pause, which then queued at the successor | A parked request with a granted permit stays in the window: 14 to 26. In an overload, that pause also delays the loop's other partitions | `TestPauseOfSwitchInOverloadAdmitsNoBacklog` |
| A call that resumed long after its grant started with less than half of its time | It is refused | `TestGrantAfterWaitDeadlineDoesNotAdmitCall` |

## What failed

| Attempt | Unknown outcomes | Reason |
|---|---|---|
| Send no commit with less time left than three times the slowest recent one (429be88) | 0, 72, 667 | It also aborted 1,200 to 2,900 started transactions per run |
| Count refusals instead of arrivals, and refuse only new calls | 0, 5, 67, 0, 361 | Refusals begin too late, and the old calls were then served with the least time left |
| Also refuse old calls, for deadlines up to 1 s | 0 in four runs | Without that addition, a deadline of 1.5 s had left 3,070 and 4,079, and the rule did not cover it |
| Periods of 512 grants, whose result expired 500 ms after the last | 3, 0; 447 at a deadline of 3 s | The slower the client, the fewer its grants, so the result expired when it was needed most |

**A second model tester** ran the removed script on the fix: nine attempts left no outcome unknown, against 120 in one run before. It noted that only the router's unit tests guard the fix, since the simulator
does not charge a client for its waiting calls. It also saw more refusals under repeated stalls of 350 ms (0 to 447, against 0 to 132), before [this correction](periodic-bursts-refused-as-excess.md). That was not measured again.

## The last few

Later runs on eight CPUs still left 1, 29, 1, 1 and 0 outcomes unknown. The one that was traced was a rerun after a conflict, whose commit was sent with 9 ms left. A leader ends a lock
wait a quarter of the *request's* timeout before the deadline, so each rerun has a smaller margin.

`checkCommitTime` now aborts a transaction with less time left than twice the client's slowest recent commit, at most in the last quarter or 250 ms of the whole call. That is the
first attempt above, with a bound: it failed then because the client stalled for a second, which the excess detector has since ended. `TestRunSendsNoCommitThatWouldOutlastItsDeadline` covers it.

**Cost.** Such a commit would often have succeeded.

**Still open.** Two of the next 20 runs left 5 and 10 outcomes unknown, against four of five before. Neither was traced. Both had a low goodput and many late arrivals, so a stall beyond the margin is the likely cause.
