# A recovery reported "all kept", and discarded an acknowledged commit

- **Found by:** a model tester, on real processes, in 4 of 4 runs.
- **Symptom:** A commit was on nodes 1 and 2. Node 1 was lost, and node 2 restarted from an earlier copy. `partition recover --lost-nodes 1 --confirm` printed `all kept`, and the commit read as `aborted`.
- **Cause:** The plan took the absence of marks for proof. Only the voter that the command abandoned could have marked node 2.
- **Fix:** A copied data directory now marks its replicas, so `--confirm` refuses. A block-level snapshot leaves no such evidence, so `all kept` also requires that no surviving voter still awaits its confirmation. Otherwise the report names those voters.
- **The same kind:** A plan could become false before it ran. A run that only abandoned voters took no lock, so it missed a restart from another disk. A source accepted a lossless request after it had been marked. Nodes now refuse both.
- **Rejected:** Requiring `--accept-loss` for every unconfirmed disk. That is the state after any restart beside a dead voter, which is the main use of `--confirm`. It would expire all open transactions, and leave one copy of a partition that has two intact ones.
- **Tests:** `internal/harness/sim/recovery/unconfirmed_disks_test.go`. In one run of the reproduction `--confirm` refuses, and in its control it keeps the commit.
