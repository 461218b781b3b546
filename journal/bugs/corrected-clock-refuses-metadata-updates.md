# After a fast clock was corrected, no partition could split and no node could join

Found by a model tester, on real processes.

**Symptom.** The metadata partition's leader and a command were an hour ahead for longer than the retention. With all clocks right again, every update of the metadata ended as expired, also after restarts.

**Cause.** The Go client dates its IDs after a watermark that is in the future. The administrative swap built its ID from the wall time, and gave up at the refusal.

**Fix.** It dates its ID in the same way, and repeats its read and its swap after an expired outcome with a bound. These are the only two places that create IDs. One fast clock no longer moves the watermark at all; see `retention-spreads-one-fast-clock.md`.

**Test.** `TestMetadataUpdatesContinueAfterClocksAreCorrected` in `sim/commit`.
