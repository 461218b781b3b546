# A Go client's congestion limit kept an outdated base round trip and an outdated tolerance

**Found by** a model tester, after [the previous repair](upload-of-another-process-refuses-payments.md), which caused the first case.

| Case | Symptom | Cause |
|---|---|---|
| The round trip rises from 0 to 150 ms for good | Each busy period after 10 quiet seconds refused about 150 payments with deadlines of 500 ms | The base never rose. Only the tolerance explained the path, and each busy period repeated the halving once that had expired |
| A link at 1.4 times its capacity has 150 ms more for 3 s | Half of the outcomes were unknown for as long as the overload lasted | The client's own queue replaced the tolerated delay, and renewed the tolerance |

**Fix.** The controller's experiment is unchanged.

- After 5 s with only slow responses and no probe, the shortest of them becomes the base. A queue of over 16 exchanges causes probes, so it does not become the base while responses arrive. Any shorter response lowers the base again.
- From 10 s after its start, a tolerance ends if at least 16 exchanges, and over a fifth, are abandoned during one probe. The halving is then repeated.
- Probes continue while a delay is tolerated and over 16 exchanges are in progress.

| The tester's scripts, on a shared machine | Before, by the tester | After |
|---|---|---|
| Longer path: refused of 3,450 | 300 to 323 | 0 |
| Temporary delay: unknown of 12,000 | 5,121 to 5,902 | 0 |

**What failed.** Without the third change, 4 of 11 simulated seeds still had unknown outcomes. Once the queue exceeded the deadlines, no response arrived in time, so nothing started a probe.

**Rejected without a run.** Keeping a reduced limit while exchanges time out. A call that has waited has half of its time left, so the limit could cause the timeouts that keep it.

**Cost.** A wrong judgement still leaves outcomes unknown for over 10 s. In one of 21 simulated seeds, whose link has an unbounded buffer, the queue reached 3.6 s and the recovery took about 15 s.
A client whose calls time out behind another sender's queue repeats the halving about every 10 s. The first busy period on a longer path still has one halving, unless 5 quiet seconds precede it.

**Still open.**

- Three clients that saturate one link each take the others' queue for a foreign one, since one client's halving does not shorten it. With 200 payments/s each, 6,646 of 12,000 outcomes were unknown, against 6,678 before.
  `TestKnownIssueClientsOnOneSaturatedLinkLeaveOutcomesUnknown` shows it.
- By the code, an own queue below 1.1 s stays tolerated if no call times out.

**Tests.** `TestLongerRoundTripOfClientLimitsNoLaterBurst` and `TestSaturatedClientLinkIsLimitedAgainAfterTemporaryDelay`.
