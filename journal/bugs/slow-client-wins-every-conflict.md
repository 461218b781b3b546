# A slow client won every conflict, and failed other clients' payments

**Found by** the runs on 600 nodes, and traced by a model tester.

**Symptom.** Two clients shared 100,000 accounts at 1,000 payments/s each. With one behind a 3 Mbit/s link with a 2 s queue, the other failed 641 payments, and its slowest took 28.7 s.

**Cause.** A transaction's age starts in its client. The slow client's requests arrived seconds old, passed all waiters, and then held the key for a round trip.

**Fix.** Each node estimates the round trip of each session, as the shortest time from a response to the next request over four transactions. A waiter preempts the holders and waiters of sessions that are four times slower and above 100 ms. These aborts come on top of those by age, so deadlocks are broken even if two leaders disagree. A late first request counts only if its client [reports its age](pausing-client-counted-as-slow.md).

- An application's pause looks like a slow link. A delay therefore raises the estimate only if the transaction's first request was late too, or if it precedes a committed outcome, which a client sends without a pause. Any short delay lowers it.
- A distant client must not starve. Up to 500 ms, one of its transactions per four round trips is exempt on each key. Above that, only one that has been rerun for 30 s is.

| Build | Fault | Healthy client: failed, slowest |
|---|---|---|
| Before | 3 Mbit/s | 641, 28.7 s |
| Preemption alone | 3 Mbit/s | 0, 0.53 s |
| Preemption alone | Round trip of 2 s | 0, 8.0 s |
| With early reruns during slow turns | Round trip of 2 s | 0, 4.2 s |
| Also with samples of pending requests | Round trip of 2 s | 0, 0.63 and 0.53 s |

**Wrong guess.** Completed samples were to detect the fault within a round trip. TCP's slow start made the first second requests arrive after 4 to 10 s, so the sweep also samples contexts that arrived late and are still idle or waiting.

**Rejected.**
- An age that starts at the leader differs between partitions, and the usual deadlock would have no older waiter.
- A client that marks its own transactions as the youngest leaves released clients harmful, and such a waiter can sit behind a busy key's queue until its deadline.

**Cost.** 16 bytes per context, and an atomic load per request while no session is slow. A slow client reruns more: 6,728 conflicts instead of 2,208 in the first fault.

Three alternating saturated runs on five CPUs, before and after this fix, the early reruns and the bounds on resumed requests:

| | Before | After |
|---|---|---|
| Payments per server core-second | 10,707, 11,354, 12,010 | 10,913, 10,849, 12,857 |
| Credits per second on one account | 20,805, 25,276, 22,801 | 22,298, 25,518, 28,974 |
| 300 clients with 8,000 payments in flight, two runs: slowest | 18.4 and 22.2 s, with 26 failed | 10.6 and 4.9 s |

**Limits.** With a round trip of 2 s for 28 s, the slow client itself failed 37 to 120 of its 30,000 payments, nearly all for lack of a permit. A node needs four transactions of a session within 10 s of each other. A gateway's callers have no session. A process whose clock is over 500 ms behind, and all of whose transactions pause as long, counts as slow. Once a client has recovered, its older reruns pass a payment that is still waiting: `TestKnownIssueRecoveredSlowClientOvertakesWaiter`.

**Tests.** `TestSlowClientDelaysNoOtherClientAndCommitsAfterwards`, `TestSlowClientIsDetectedBeforeItsSecondRequestsArrive`. `TestDistantClientGetsTurnsOnKeyThatIsAlwaysAwaited` and `TestClientThatPausesBetweenStatementsKeepsItsLocks` guard the exceptions.
