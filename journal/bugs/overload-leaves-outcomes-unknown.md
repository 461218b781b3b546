# An overload with drains leaves outcomes unknown

**Open.** The change below is commit 429be88. It is withdrawn, with its tests, until it is verified.

Found by a model tester, with `bench overload --factor 4 --timeout 1s --drain-interval 500ms`. It is reduced, and still open.

**Causes.** A drained loop is idle and granted up to 3,400 permits in 100 ms, whose calls then queued at its successors.
With a deadline of 1 s, calls were refused before they became stale, so the queue kept serving those with the least
time left. And `Commit` sent its request however little time remained.

**Changes.** A permit is void once its partition has another leader. A call that is refused for its deadline turns the queue
to newest first. A commit is not sent with less time than three times the slowest recent one of an overload, or than
the reserved time if that is less. `TestCommitIsNotSentIfOverloadWouldOutlastDeadline` covers the last.

**Cost.** 1,200 and 2,900 transactions per run aborted for their deadline, against 164.

**Result.** Before: 406 and 107 unknown outcomes. After: 0, 72, and 667 beside a compiler on the same processors. Parked and
redirected first requests still take no room in a window.

## Related faults that remain

- **Recovery in the simulator.** Calls that held one loop's permit were served oldest first and missed their stale time, so they
  occupied the loops for 700 ms after an overload. They are now ordered. The cross-partition case of
  `TestOverloadKeepsGoodputAndRecovers` at factor 10 went from 5 failures in 32 seeds to 0 in 64. Its one-shot cases fail
  for 4 of 16 seeds, as before, and `TestAdmittedPaymentsCommitDuringSwitchesInOverload` for 3 instead of 7. Neither was traced.
- **3,000 clients** still had 0.013 of the capacity. A trace showed 1,150 to 1,400 grants per 100 ms of which a tenth or less arrived
  in that time. The window forgets a grant within tens of milliseconds, and the late ones then exceeded it tenfold. No change was tried.
- **Drains at 90% of the capacity** had a slowest payment of 356 ms in one run, which proves nothing about a fault of 2 runs in 14.
