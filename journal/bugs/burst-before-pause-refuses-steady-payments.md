# A burst before a short pause made a node refuse another client's steady payments

**Found by** a model tester, as a regression from [the fix for long stalls](long-backlog-of-stall-waits-behind-new-calls.md).

**Symptom.** One client sent payments at 45% of the capacity, with deadlines of 1 s. Another started 40,000 at once, and the nodes paused for 300 ms. Between 600 and 10,000 of 31,500 steady payments were refused.

**Cause.** All stale calls of a backlog's first second counted as those of its pause. A burst does not grow, so it kept three of four turns until it had ended.

**Fix.** A stall of over 1 s explains the calls that arrive during it at the loop's highest recent rate. A shorter one, or a switch, has only the earlier allowance of 1 s of work.
A follower counts its own catch-up as a stall while the quorum waits for it, since it takes over leaders and their backlog next.

**What did not help.**

| Attempt | Result |
|---|---|
| Only the leader measures the stall | After a crash during a catch-up, the successor had no allowance, and several seeds took 11 s |
| An allowance for stalls below 1 s too | 1,081 to 1,581 refused. The burst is only 1 to 2 s of work for each loop |
| An allowance only for the time beyond the first second | Several seeds of the crash took 8 to 10 s |

**Cost.** The slowest payment after a crash during a catch-up takes 4.5 to 6.5 s in 24 seeds, instead of 4.0 to 5.9 s in 18. A burst that coincides with a stall of over 1 s can still get precedence.

**Open.** On a busy machine, seven runs in which all nodes paused refused 0, 0, 4, 24, 212, 972 and 2,805. A trace of four, with the worst, showed no allowance for the stall.
A loop whose part of the burst is within 1 s of work still gives it precedence, as it did before the regression.

**Test.** `TestBurstBeforeShortPauseRefusesNoSteadyPayment`.

The build before the regression refused 0, 0, 0, 0, 383 and 3,644 in later runs, so that remainder is older. With only one node paused, the burst itself lost 12,184 payments in one run, and 13,371 and 13,928 with the earlier build.
