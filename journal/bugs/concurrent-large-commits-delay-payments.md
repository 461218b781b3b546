# Dozens of concurrent large commits delay payments (open)

- **Found by:** a model developer, while checking [the fix for pending commits](executing-commits-settled-as-abandoned.md).
- **Symptom:** Beside 12, 30 and 60 commits of 65,000 `Add`s on one partition and one on another, the slowest payment of 200 payers took 2.1, 4.8 and 5.5 s. The run with 30 included drains. They completed 600 to 1,000 per second. Beside 60, the release of format version 2 took 38 s, and completed 19 per second.
- **Cause:** Not profiled. Twenty commits without a second participant caused only 0.5 s. The loop is saturated, and each replica applies [each entry in one callback](large-commit-stalls-event-loop.md).
- **Fix:** None. Loading rows oldest first reduced the delay from 33 s.
- **Test:** The known issue `concurrent-large-commits-delay-payments`.
