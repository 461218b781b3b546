# What a loss report cannot list

After `partition recover --accept-loss`, a payment can have lost one half and be absent from the list
of incomplete transactions. Could any node have known of it?

A row is a key and a value, updated in place. It has no transaction ID, and an account's balance sums
many payments. Only an outcome record or a log entry connects two halves. The report reads the records
and unapplied entries of every partition, and refuses while a node that is not declared lost is silent.
So it omits a payment only in these cases:

| Case | Where the records were | Why no node has more |
|---|---|---|
| `expired` | On every participant, until the retention ended | They are deleted. A surviving replica can be arbitrarily old, or absent, so no finite retention closes the gap. Applied entries are retained only within a disk budget and while a member of that partition lags, so they are no dependable evidence |
| `split` | In the lower half of a split, whose disks are lost | The upper half has the latest 20,000 or so. The rest were only on the lost disks. Copying all would make a split as long as the retention is large, and still leave the first case |

A payment that is lost whole has no surviving record either. More evidence is a second copy of the
history outside the partition, which is an archive's job.

What the survivors do prove is a bound on each side. A replica has every commit up to its clock, except
the prepared ones, which it lists. A partition knows the start time below which it has purged records, or has
not inherited them. The report prints these as a range and a period. It used to print them only for half-lost
transactions. Each partition with a loss now has its start time too, which bounds those that are lost whole.

No answer contradicts an omitted payment: its status is `expired`, and the report does not claim a complete list there.

`TestSplitOffRowsSeeds` reads every payment back, and requires each missing row to be in a reported range
and period, and each half payment to be listed as incomplete or to be inside a named span. In 200 seeds, 737 half
payments were listed, 45 were inside a span, and none was neither. `TestReportNamesRangeAndPeriodOfPaymentLongBeforeSplit`
covers the second case.

## Keeping the records for an absent replica

In the script `recover-report-omits-half-payment`, the only surviving replica was stopped for longer than the retention. Its leader could
hold back the purge of all partitions for that long, as it does for a prepared transaction. That was rejected on paper:

- In a cluster of three nodes, nothing replaces a dead one. The outcomes would then fill the two other disks, so one failure would stop all writes. Any limit restores the gap.
- With a spare node, the absent replica is replaced after five minutes and no longer holds anything back. It can still be the only survivor a day later.
- An old copy of a disk, or no disk, holds nothing back either.

The script's report names both ranges with the reason `expired`, and a period that contains the payment.
