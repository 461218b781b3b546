# An overload with drains leaves outcomes unknown

**Open**, and reduced. Found by a model tester, with `bench overload --factor 4 --timeout 1s --drain-interval 500ms`.

| Cause | Change | Test |
|---|---|---|
| Bursts after a change of leader | See `admitted-payments-time-out-during-switches.md` | |
| A loop is idle while a switch parks its requests. In the simulator it admitted 260 payments in one pause, which then queued at the successor | A parked request with a granted permit stays in the window: 14 to 26 | `TestPauseOfSwitchInOverloadAdmitsNoBacklog` |
| A call that resumed long after its grant started with less than half of its time | It is refused | `TestGrantAfterWaitDeadlineDoesNotAdmitCall` |

**Cost.** In an overload, the pause of one partition's switch also delays new calls to the other partitions of its loop.

**Result.** In 30 simulated runs with a deadline of 1 s, the last two changes and those of `many-clients-collapse-goodput.md`
reduced the unknown outcomes from 135 to 21. On real processes with five CPUs, factor 4 still left 53, 1,156 and 984,
against 1,870 and 1,579. The benchmark's client then needs three of those CPUs, mostly for the calls that it refuses. Factor 2 left 0, 0, 0 and 35,
and none in three runs without these changes.

**Failed.** Commit 429be88 did not send a commit with less time left than three times the slowest recent one. That left 0, 72 and 667
unknown outcomes, and aborted 1,200 to 2,900 started transactions per run, which an overload must not do. It is withdrawn.

**Left to try.** Refuse a call before it starts if recently admitted ones took longer than its remaining time.
