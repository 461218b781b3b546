# A drain on a machine that is short of CPU aborts transactions (partly open)

- **Found by:** a run of `bench storm --server-cores 2 --statement-interval 1.25s --idle-time 1s`.
- **Symptom:** In one of three runs, the drain took 7.9 s, a commit 6.7 s, and 530 of 60,000 transactions aborted as timed out. The data verified. The next benchmark measured about 40% of its earlier capacity, and minutes later the host took 17 to 19% of the CPU time. Steal time was not sampled during the run.
- **Reproduction:** With the three nodes and the driver restricted to 2, 3, 3 and 4 CPUs, 29,781, 378, 136 and 7,120 transactions aborted as timed out or settled, and commits took 17 to 30 s. With 18 CPUs, beside those four runs, none aborted, the drain took 2.5 s, and the slowest commit 225 ms.
- **Cause:** Not traced. Renewals are probably late, in the driver or the nodes. The release was not compared.
- **Fix and test:** None. A script with starved processes was not added to CI, since its set-up could fail beside the other scripts.
- **Later:** With [session leases](../session-leases.md), all 60,000 survived a starved client in six runs. [Starved nodes](../starved-nodes.md) lost up to 1,022. The delays remain.
