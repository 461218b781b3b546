# A handoff to a leader's own next term skipped a chunk

- **Found by:** a model tester, as a regression of the third voter's import, before any release had it.
- **Symptom:** A follower returned on an old disk while open transactions held about a fifth of a loop's memory. Of 14 rounds, one had 18 lost updates, one a panic of the leader, and five lost contexts.
- **Cause:** such a leader names itself as the target only while it has memory to spare, so its chunks alternate. A chunk without a target was imported in a later step, and one with a target at once. The first was then skipped, and the second imported twice. If the skipped one held the abort of a wounded transaction, that transaction committed.
- **Fix:** the standby always imports from the partition's list of applied chunks, at its own position.
- **Test:** `TestStandbyImportsEachChunkOnceIfTargetAlternates` fails without the fix.
