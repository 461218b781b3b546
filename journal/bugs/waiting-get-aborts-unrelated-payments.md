# A waiting Get aborted unrelated payments

- **Found by:** a model tester.
- **Symptom:** While blocked payments stayed prepared on a row, one `Get` of it per second delayed other `Add`s to it by 2.5 s. Between 1 and 83 of 1,250 aborted with a retryable error.
- **Cause:** a read that overlapping slow holders have starved stops yielding. Payments queued behind it until the youngest blocked holder ended, and their other partition settled them after `abandonedDelay`.
- **Fix:** such a read keeps the applied rows as a `tentativeRead`. It returns them once a resolution round that began later has found each holder undecided, since none had then committed at the time of the read. It needs format version 3, because a released home can answer `undecided` from an earlier round.
- **Rejected:** returning the rows at the read's arrival plus the holders that commit later. A holder may depend on a later transaction through another partition, so that is not serializable. Yielding to all blocked holders would starve the read again.
- **Cost:** the kept result counts against the loop's memory. The read itself still waits up to 2.8 s, because it first yields.
- **Tests:** `TestStarvedReadPassesUndecidedHolder` fails without the fix. Three further `TestStarvedRead` tests guard its conditions.
- **Reproduction:** 0 of 1,250 payments failed in each of two runs. The slowest took 418 and 487 ms, on shared CPUs.
