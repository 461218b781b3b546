# Commits that were still executing were settled as abandoned

- **Found by:** a model tester, on real processes, as the remainder of [the livelock of large commits](concurrent-large-commits-livelock.md).
- **Symptom:** Commits with 65,000 `Add`s on one partition and one on another were rerun until their deadline, on disjoint keys and without a fault.
- **Cause:** The prepared participant settled a transaction after 2 s, and the other one refused it although it was executing the commit. Row loads ran in turn, so they outlasted that in every attempt. Larger jobs only moved the trigger.
- **Fix:** The participant without a record answers as undecided while the commit is queued, executing, between short lock waits, or just interrupted by a handoff (`internal/txn/pending_commit.go`). Conflicts, expiry and the request's timeout still end it.
- **Also:** Large commits load their rows oldest first. With only the first fix, the slowest payment beside 60 of them took 33 s, and with both 5.5 s.
- **Cost:** The prepared participant keeps its locks for as long as the commit is pending elsewhere. Younger transactions, snapshots, splits and settling status queries wait for that.
- **Tests:** `TestRowLoadOfOldestLargeCommitIsNotDelayedByYoungerOnes` and five tests of `pending_commit_test.go` fail without the fixes. The sixth checks that switches do not retain an orphaned transaction.

| Three nodes on eight cores | Before | After |
|---|---|---|
| 12 such commits beside 200 payers | None in 40 s | All in 8.6 s |
| One beside four clients with 5,000 `Add`s per commit | None in 20 s | 4.2 s |
| 30 beside 200 payers, while each node is drained | Not measured | All in 34 s |
| 60 beside 200 payers | Not measured | All in 63 s |

No attempt was settled in these runs. [Payments are still delayed](concurrent-large-commits-delay-payments.md).
