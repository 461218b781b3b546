# Dividing the replica

## Problem

`replica`, `leader` and `host` had 367 methods. `leader` embedded `*replica` and `host` embedded `txn.Resources`, so any method could reach any field without naming its owner. Raft's node and message types were used throughout the package, so replacing its steady state would have touched most files.

## Result

| Methods | 702112f | 6afb053d |
|---|--:|--:|
| `replica` | 183 | 107 |
| `leader` | 119 | 89 |
| `host`, now `worker` | 65 | 47 |
| `Set`, now `ReplicaStore` | 40 | 39 |
| Lines of the package, without tests | 10,317 | 5,205 |

The second column includes the extraction of admission, Raft snapshots, membership, proposals and the handoff, and the methods that fixes added meanwhile. This entry covers `raftlog` (`Log`, 32 methods), `replication` (`Follower`, 36), `consensus` (`Group` and `Election`, 23 each), `rejoin` (`Machine`, 74), `claims` and `prefetch`.

## Choices

- **Messages are opaque, not converted.** `consensus.Message` and `Task` wrap one pointer to the library's message, and tasks come from iterators that the compiler inlines. Own message structs would cost a copy per message, and a slice of tasks an allocation per output. A reused slice would be wrong, since applying an entry can process output again. The entry type is still the library's, behind the alias `raftlog.Entry`, because Raft reads the log in place.
- **A change of members is two descriptors.** `consensus.NewChangeEntry` derives Raft's change from them, so the planner needs no Raft type. The first draft called every node that the next descriptor lacks removed. A reversed move can name node 0, so "role unchanged" must be tested first.
- **`Election` takes an `Electorate` value.** An interface to the replica would have needed about eight methods, and so would have mirrored it. The conditions that involve recovery and snapshots stay in `partition/election.go`.
- **`rejoin.Machine` sends its messages itself.** The plan was one `ApplyEvent` that returns them. Probes refer to the log's progress table, which changes in place, so returned messages would need copies. A probe or reply can also replace or delete the replica midway. The machine therefore has one method for each part between those decisions, and the replica makes them. It is the largest extracted type. Its history comparison is the next candidate for a type of its own.
- **Left in `partition`:** the rule that ignores a departing voter, which still has the literal for two remaining voters, as has `rejoin/witnesses.go`.

## Checks

Each move within the package gave 84 identical simulator traces, except the first rename. There, one trace differed in the order of two log lines, which came from a map iteration elsewhere.

One planted bug, "voting from an old disk", still matched the source but no longer compiled, since it left a variable unused. `TestPlantedBugsMatchSource` cannot see that, so a move needs the real run of the bugs in its files.

Payments per server core-second, from `bench payments --accounts 100000 --partitions 64 --server-cores 1 --duration 10s`, alternately, with three nodes and the driver on three CPUs of a busy machine:

| Commit | Runs | Steal time |
|---|---|---|
| dfbbe6b, before `raftlog` | 6,347, 6,056, 8,015 | 0.8%, 4.0%, 0.2% |
| 097d86d, with `raftlog`, `replication` and `consensus` | 6,568, 9,271, 6,762 | 0.3%, 0.1%, 3.6% |
| 6afb053d, with all six and unrelated changes | 7,870, 7,878, 4,798 (disturbed), 6,501 | 0.3%, 0.1%, 10.0%, 0.2% |

All runs verified their data. The spread is too wide to show a cost of a few percent.
