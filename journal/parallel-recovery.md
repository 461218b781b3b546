# Resuming before the loss report

After the loss of two of three zones, `partition recover` resumed 1,148 of 9,000 empty partitions in 60 s, and none of 30,000 in 583 s.

| Cause | Change |
|---|---|
| The report read every retained outcome first, one page at a time | Only prepared records and clocks come first. Outcomes survive the recovery, and each partition's clock from the first read separates them from later commits |
| Each request carried the clocks of all lost partitions, 200 KB at 30,000 | A node keeps the last map under an ID |
| A node resumed one partition at a time, each with an engine flush and a log sync | 512 requests at once. The engine already shares a flush among its waiters |
| The plan searched its own list for each partition | An index |
| Each node was asked for each resumed route | A page of routes at a time, and all nodes at once |

## Rejected by reasoning

- **Skipping old outcome blocks instead of deferring them.** Blocks are ordered by start time, which a slow client clock puts far before the
  commit. One idle partition also has an old clock, which lowers the bound for all.
- **One batch request per node.** Concurrent requests share the same flush, and keep the checks of each partition as they are.
- **Deferring everything.** A replica that is discarded, or that changes its ID or range, loses its records, so it is still read first, and
  resumes in key order. An ancestor must give up a range before its child can claim it.

## Measurements

Nine nodes in three zones on five shared cores, with a load average of 90 to 160 on 32. Six nodes are killed. The partitions are empty.

| Partitions | Until all serve | With the report |
|---|---|---|
| 9,000 | About 9 s | 19 s, and 12 s at a load of 60 |
| 30,000 | About 60 s | 112 s and 106 s |
| 30,000, at a load of 45 to 60 | 63 and 59 s | 98 and 90 s |
| The same without copying the descriptors in each tick | 58 s | 94 s |

The three survivors used all five cores. The last partition resumes 10 s before the command has confirmed that all serve.
The rate fell from 2,000 to 700 partitions a second. No function dominated a node's profile: 35% was garbage collection, and 6% the list
of monitored peers, which each tick rebuilt from 10,000 descriptors.
