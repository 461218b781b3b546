# A founding with 30,000 replicas per core stalled in elections

Found on real processes, and shown in the simulator with 300 replicas on loops that are 100 times slower.

## Cause

All replicas campaign at once, so a vote waits in the loops' queues for longer than the timeout of an election, which has a limit of about 2 s. Each repetition, and each rival's campaign, then discarded the queued votes and lengthened the queues. Three nodes made 40,000 campaigns for 303 partitions in a minute, and elected nobody.

## Fix

While a loop's queue of peer messages is over 100 ms long, a voter gives an election eight times that delay. Only the first campaign of the first-ranked voter does not wait. The delay is measured at each attempt, so nothing outlasts the backlog. This applies to restarts and failovers too.

**Rejected.** A limit on a loop's concurrent campaigns would need a number for each speed of CPU.

## Results

| | Before | After |
|---|---|---|
| Campaigns for 103 partitions in the simulator, three seeds | 1,015 to 1,060 | 168 to 181 |
| The same for 303 | About 40,000, without a leader | 1,094 to 1,491 |
| `cluster start --partitions 30000 -- --loops 1` on three shared CPUs, one run each | 30 s | 22 s |

## Cost

On a loop with such a queue, a campaign that follows a failed one starts at least 0.8 s after it, unless the queue ends earlier.

## Test

`TestFoundingOfManyReplicasCompletesElections` fails without the fix.
