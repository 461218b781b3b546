# Dividing the transaction manager and the stored partition

## Problem

`txn.Manager` had 338 methods in 60 files, and `storage.Partition` 104. Any method could touch any field. A transaction's state was assigned in eleven places. The rule that advances a partition's clock existed twice, in `Apply` and in the leader's prediction for cuts. A request type was spread over switches in five packages.

## Result

| Type | Methods before | After |
|---|--:|--:|
| `txn.Manager` | 338 | 132 |
| `storage.Partition` | 104 | 15 |

| Moved to | Methods |
|---|---|
| Packages under `internal/txn` | `resolver.Service` 36, `records.View` 27, `cut.Service` 23, `snapshot.Service` 16, `service.Leadership` 14, `cleanup.Service` 12, `restore.Service` 10, `retention.Service` 6, `service.WaitingReads` 6 |
| Types in `txn`, which need locks or transactions | `reader` 15, `transactionView` 15, `wounder` 9, `pendingAdds` 8, `exporter` 8, `clientMonitor` 8, `importer` 7, `keyQueues` 7, `phaseRecorder` 7, `rowView` 6, `diskGate` 4, `endedSet` 4, `readOnlyCommitLog` 4 |
| Types in `storage` | `Outcomes` 24, `Rows` 18, `History` 18, `Intents` 15, `Handoff` 11, `PreparedSet` 6, `Clock` 2 |

The Manager embeds `exporter` and `importer`, whose methods its count omits. `protocol/requests` declares each request type, `storage.AdvanceClock` is the only clock rule, and `transaction.setState` panics on an invalid transition before the corresponding proposal.

## Decisions

**A shared base instead of one host interface for each service.** Every service needs the same few operations: propose, confirm leadership, skip a callback after the seal, shed a call. An interface with those would have mirrored the Manager seven times. They are a concrete type, `service.Leadership`, which owns the frozen flag and the predicted clock. What a service needs of the transactions is then one to four methods.

**The resolver's state stays inside the transaction.** A map in the resolver would cost each prepared transaction an insertion and an allocation, although few need a round. The transaction holds a `resolver.Record` by value, as it holds a `lock.Owner`. That grew it from 768 to 792 bytes.

**Declarations are static values behind a type switch.** The first version returned a struct literal from each case, which reads best, and took 8.0 ns per lookup. Returning a pointer to a package variable takes 4.1 ns. A declaration names its handler by an enumeration rather than a function, since a function would link every component into whatever imports the declarations. A component with several request types therefore still switches on the body to unwrap it.

**Large commits and spills stay in the Manager.** Their state is in the transaction, apart from two queues of the loop. They acquire locks, abort, log outcomes and repeat calls, so their interface would have been the Manager's core under another name.

## Checks

Simulator traces of 63 to 84 fixed seeds are identical across the storage split, the services, and the remaining moves. The simulator still finds the 24 planted bugs in these packages.

One wrong guess showed only in the traces. The timer that expires pins looked up the partition's current Manager in a map of the loop, apparently only to retain no closed one. A handle that `Close` clears seemed equivalent, and changed 1 of 63 traces at the expiry of a pin: a predecessor's timer can also run the check of its successor, if both are due at the same instant. `cleanup.Registry` keeps the lookup.

One planted bug still matched its source after the move, but no longer compiled, because its new file lacked two imports. Only running the planted bugs finds that.

## Cost

Four alternating runs of the benchmarks in `internal/txn`, on three cores of a machine that was busy otherwise. The newer build also has the loss counts. They do not replace a measurement of payments per core-second on a cluster.

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkPayment`, µs, with the fixture | 19.4, 19.3, 15.9, 16.6 | 24.2, 21.2, 14.6, 15.6 |
| Its allocations | 126 | 127; the additional one is in the fixture |
| `BenchmarkHandoffOfStorm`, export, µs per transaction | 1.54, 1.70, 1.43, 1.34 | 1.81, 1.73, 1.32, 1.30 |
| Likewise, import | 1.79, 1.81, 1.49, 1.42 | 1.87, 1.94, 1.41, 1.27 |
| `NewManager`, `Start` and `Close`, µs | 1.7, 1.5, 1.1, 1.1 | 4.7, 3.0, 3.2, 3.1 |
| Their memory | 2.1 KB in 17 allocations | 3.3 KB in 39 |

Starting a leader is 2 µs slower, and each takes 1.2 KB more, which is 4 MB for 3,300 leaders.
