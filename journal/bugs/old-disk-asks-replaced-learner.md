# Open: an old disk asks a learner that has been replaced

**Found by** a model tester who tried the fix of [an old disk from an outage](old-disk-from-outage-skips-current-voter.md).

**How it shows.** A disk is copied while the third node is down, whose replica then moves to a fourth node. Later the copy starts beside an empty disk and that third node. The partition serves without an acknowledged commit, and reports nothing. That happened in 2 of 5 runs even while the fourth node was running.

**Cause, by reading.** The recovery asks the members in the copy's descriptor. The third node has been down since then, and confirms it.

**Not attempted.** While the fourth node is down, no running node has any evidence. Once a replica learns of a committed descriptor that is not in its own history, it could stop serving.
