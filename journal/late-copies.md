# Checks for requests that arrive twice or late

## Problem

Several bugs had one shape: a copy of a request arrived after its sender had continued. They were a [range delete](bugs/resent-limited-delete-exceeds-limit.md), [a statement after a switch](bugs/resent-statement-undoes-its-range-delete.md), [a creation](bugs/late-creation-revives-catalog-entry.md) and [a drain](bugs/late-drain-follows-its-undrain.md). The simulator had duplicated packets all along, but only to the original node and within a moment, and no workload checked catalogs, drains or limited deletes.

## Checks

| Check | Fails if |
|---|---|
| `TestEveryTypeIsIdempotentOrFenced` | A declaration in `protocol/requests` does not say what a late copy does |
| `TestEveryContextFieldIsHandedOffOrTransient` | A field of a context is outside `handedOffState`, without a stated reason |
| `TestHandoffCarriesEveryFieldOfHandedOffState` | A switch or a declined switch drops one of those inside |
| `TestLateCopySeeds` | Copies change the rows, the catalogs or a drain, or leave a lock. It also fails for a request type that it never sends, except the backup tasks that no simulated node runs |

The scenario makes one call at a time, so it knows the exact state. It records the requests of clients and partitions, and delivers them again to the current leader after switches, splits, a move or an unsafe recovery. A commit or first statement is copied only if its client had to resend it, since a connection admits those once and a client relies on that. Eight types that no ordinary call sends are sent without content, so they are checked only superficially.

## Results

Each of six planted bugs, which take out the fixes one at a time, is found within three seeds. 2,000 seeds pass with the fixes. The first runs found that the new fence of drains restarted at 0 with the process.

Declaring the types showed three without a fence: `Pin`, `TransferLeader` and `MoveReplica`. They [have one now](bugs/late-copy-repeats-switch-move-or-pin.md).
