# All short sequences of faults

## Problem

Demotion, recovery and receipts were each tested alone, and the random faults end before the cluster is checked. Outages that last for as long as one node stays dead were therefore found only by hand.

## The check

`TestFaultSequenceSeeds` runs every sequence of three kills, stops, restarts and returns on one partition's replicas, with gaps of 1, 5 and 7 s around the dead timeout. It has three and five
replicas, stop receipts and the clock clamp. Later seeds are the longer sequences. At the end, a minority must acknowledge nothing, and a majority must serve, with this exception:

| Outage | Why it remains |
|---|---|
| A voter of four or fewer is dead, or two of five are, and an event came within the dead timeout of another or after the loss of the majority | A restarted replica cannot prove its disk current without them, and a learner cannot know that it has every commit |

Of 288 sequences each, 20 with three replicas and 15 with five end in that outage. 1,440 sequences of four events each found no other.

It has no zones, moves or changes of the replica count, which the scripted tests lose a zone in at each step. It does not check the metadata partition.
