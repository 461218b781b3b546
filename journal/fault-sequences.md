# All short sequences of faults

## Problem

Demotion, recovery and receipts were each tested alone, and the random faults end before the cluster is checked. Outages that last for as long as one node stays dead were therefore found only by hand.

## The check

`TestFaultSequenceSeeds` has three and five replicas, stop receipts and the clock clamp, in these layouts. Later seeds are longer sequences, in a random order.

| Layout | Events | Gaps | By default |
|---|---|---|---|
| Five nodes without zones | Kill, stop, restart, return | 1, 5 and 7 s | All 288 sequences of three |
| Six nodes in three zones | Kill, stop, restart, loss and stop of a zone, move, change of the replica count | The same, and 0. After a change, 0 ends at one of its log entries | All 133 of two |
| Six nodes in five zones of three regions | The same, and the loss of a region | The same | All 184 of two |

After the sequence, the absent nodes return, those of one event at a time. In each of these states, for two user partitions and the metadata partition:

- One event, beside any changes, stops nothing.
- A minority acknowledges nothing.
- A partition whose write fails is not listed as `serving`.
- One crash beside the stop of a node or zone stops nothing once that is back, or if it holds one of five replicas. No exception applies there, as `docs/regions.md` promises.
- A majority serves, or the case is one of those below. During a change, that is a majority of its start and of its end.

## The exceptions

Each has a predicate in `documented_outages_test.go`, which quotes its row of the table in `docs/failures.md`. The README's known issue lists the same cases.

| Outage | Why it remains |
|---|---|
| `restart`: a recovery waits for a voter that has failed within the dead timeout of another event. That is two voters of five | The restarted disk may be old. A commit may then be only on the failed voter, which is not yet demoted. With three replicas, a receipt covers one stop of a node or zone beside one crash, and before the loss of a zone or region |
| `undemoted`: the same, for a voter that has failed while the others were no majority | The same. Nobody could commit its demotion |
| `demoted`: the running voters are no quorum, and one has failed before a demoted or added replica could vote | A learner cannot know that it, or a running voter, has every commit. With five replicas too: the last two voters may have promoted a learner and committed with it |
| `receipt`: a restart of a stopped voter or beside one, while the metadata partition is unavailable | The receipt is stored there, and may have been consumed |
| `changed`: the same, beside an uncommitted move or change of the count | A receipt holds for one descriptor. The restarted replica cannot tell whether the change has committed, and has demoted the stopped voter |

## What it has found

- A partition that could not commit was [listed as serving](bugs/partition-without-acknowledgements-is-listed-as-serving.md).
- Among 4,800 sequences of three events in zones, one [blocked four of five replicas](bugs/late-demotion-blocks-four-of-five.md).
- The manual promised that a stopped node's return ends an outage, although that needs the metadata partition. After a stop, the loss of a zone or region can take that partition's majority. `restart` and `undemoted` had excused those four states, and the third exception quoted a sentence about five replicas only.
- The manual lacked `undemoted`. The first version of the check accepted any dead voter after any short gap, and returned all nodes at once.

**Wrong guess.** Three of a move's six replicas acknowledged a write, which is a majority of neither its start nor its end. They are three copies, since the source and the destination both count.

## Limits

It has no cut links, old disks or splits, which the random seeds have. It runs at the newest format version, so no change of the count has four voters.
