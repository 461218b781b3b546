# Open: a merged clock gap around a base copy counts as a rollback

Found by a model tester, on real processes, in three of three runs. Format version 4 has no gaps, and passes.

**Symptom.** All nodes restarted 32 times, and then just before and just after a base copy. The archive dropped its intact feed, and 14 or 15 of the next 40 payments had no restorable instant. The latest state was restorable after the new base copy.

**Cause.** The 33rd gap merges the two closest. Their span starts before the generation, whose predecessor's digests may be deleted, so `checkPredecessor` cannot compare it.

**To try.** Compare with those digests whenever they still exist, or first merge the gaps that all readers have passed.
