# Proving a clean stop

A stopped voter is demoted, so a crash of another one stops a partition although a majority returns. Two designs
were modelled with three replicas and one old disk. The product implements neither yet.

**Choose the receipt.** Both pass, but fencing changes voters outside the log, and makes recoveries read the metadata
partition. With receipts, a start that cannot reach that partition asks all voters, as it does today.

## Receipt

`model/stop_receipt.pml`: 480,274 states with one stop, and 404,435 with two.

| Rule | Planted bug that loses a commit |
|---|---|
| Only a recovered replica whose log has reached its floor gets a receipt | `RECEIPT_BELOW_FLOOR` |
| After its last vote and acknowledgement, the node syncs a unique receipt ID. The receipt has that ID, the term, vote, log position and recovery count | `ACKNOWLEDGEMENT_AFTER_RECEIPT` |
| A start uses the receipt only if its disk has that ID | `DISK_NOT_COMPARED` |
| It consumes the receipt before it votes | `RECEIPT_NOT_CONSUMED` |
| The metadata partition keeps the consumed ID, and stores only higher ones, since a request may arrive late | `CONSUMPTION_DELETES_RECORD` |
| One other voter confirms that it knows no higher count, since an earlier start may have left the receipt unconsumed | `START_IGNORES_COUNT` |
| A recovering peer uses only an unconsumed receipt, read linearizably after its own start | `CONSUMED_RECEIPT_ANSWERS` |
| That peer rejects it if its disk or the third voter has a higher count for the node | `PROBE_IGNORES_COUNT` |

One counterexample concerned availability. An interrupted recovery left a higher count on one peer, and the disk was
rolled back. That peer then refuses later receipts, so the start needs the other peer or a full recovery.

## Fencing

`model/stop_fence.pml`: 1,208,710 states. The survivor must have recovered, reached its floor, and have no pending
promotion. It stops acknowledging before the fence. Every recovery reads the fence. The first version lost a commit:
the survivor's disk was rolled back after the fence, and it recovered from a learner that lacked the entry. The learner
must therefore catch up before the fence. Each of these six rules has a planted bug.

## Not modelled

Terms, five voters, splits, changes of members beside a receipt, a late fence request, and failures of the metadata
partition, which is a linearizable register here.
