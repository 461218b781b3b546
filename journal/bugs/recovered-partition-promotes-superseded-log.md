# A recovered partition promoted a learner with a superseded log, and stopped again

- **Found by:** reading the code, and then a scripted simulation.
- **Symptom:** After a lossless `partition recover`, the second replica got its snapshot before the third, which was running with its log from before the recovery. The leader promoted the third early. That replica saw itself as a voter of a recovery that its disk lacked, took its disk for an old copy, and stopped the partition with `the replicas hold different commits`. Only `--accept-loss` ended that.
- **Cause:** A learner is promoted only once it has applied `additionIndex`. That index was set at the start of a replica's rejoin, and when the descriptor's generation jumped. The source of an unsafe recovery does not rejoin, so it had 0, and any applied index of the superseded log passed.
- **Wrong guess:** That only the source was affected. An empty replica adopts the descriptor of a snapshot offer before it installs the snapshot, so it saw no jump, and had the same bug as a leader.
- **Fix:** The index is set wherever a replica gets state without applying its entries: at the start of Raft, and at the installation of a snapshot.
- **Test:** `TestSupersededLearnerSeeds` fails without either half of the fix, and both are planted bugs.
