# A lossy link is sometimes detected after more than 4 s (open)

- **Found by:** more seeds of `TestNodeWithSlowCommitsHandsOffItsLeaders/lossy`, of which about 7% miss its 4 s. Its three seeds pass.
- **Trace:** in 60 seeds, the node counted as degraded after 0.9 to 4.4 s, and its leader had left at most 0.4 s later. The three misses were the three latest verdicts, so the switch is not the cause. A commit stalls only while both followers' links do, and a tick sees only a stall that is in progress and over 50 ms old. The score is thus a random walk with little drift.
- **Failed attempt:** [a draft](../drafts/slowest-commit-of-tick.patch) samples the slowest commit of each tick. It finds the one lossy node sooner, but also blames one when all are equally lossy:

| | Latest verdict with 3% loss on one node | Runs of 20 s that move a leader with 1% loss on all nodes |
|---|---|---|
| Unchanged | 4.4 s in 60 seeds | 18 of 60 |
| Draft | 3.0 s in 120 seeds | 39 of 60 |

- **Why it was not kept:** the misses cost writes of 200 ms for another 0.7 s, and needless moves cost more. The peers' baseline covers only their last few ticks, while the score remembers for seconds. A fix would compare the nodes' scores, which the pings do not carry.
