# Dividing the leader

## Problem

At 702112f, `partition.leader` had 119 methods, `replica` 183 and `host` (now `worker`) 65. The files
were small, but any method could change any field. The rules for members could be tested only in the
simulator, and `switchSource` had 20 methods that mostly returned the leader's fields.

## Steps

The counts are of methods, just before and after each commit. Other changes lie between the rows,
among them the extraction of the Raft log, replication and consensus.

| Commit | Package | `leader` | `replica` | `worker` |
|---|---|---|---|---|
| b952b35 | `admission` | 126 → 126 | 183 → 183 | 65 → 65 |
| 4ec5fa1 | `raftsnapshot` | 124 → 124 | 182 → 168 | 65 → 64 |
| ce36cec | `membership` | 119 → 111 | 165 → 160 | 57 → 56 |
| 1e0bb60 | `handoff` | 111 → 101 | 160 → 160 | 56 → 58 |
| de7ec0b | `proposal`, and the types `partitionCaller` and `clusterView` | 101 → 89 | 160 → 160 | 58 → 56 |

The traces of fixed seeds were identical after each step: 63 traces for the first two, and 84 later.

## Decisions

- **`PlanChange` takes data, not callbacks.** A table test is then a descriptor and a few values.
  Each answer to a heartbeat asks for a plan, so `IsStable` spares the leader the collection of the
  followers' progress unless there is a learner, a move, or a dead or exhausted voter.
- **It keeps three triggers:** a tick, a learner's answer and a voter's report. One rule for all would
  change when a step is proposed, and a demotion needs a fresh report.
- **`Policy.VoterCount` replaces only the literal 3.** The rules with the literal 2 use
  `minVoterCount`: early promotion, the return of a demoted source, the lower bound of demotions and
  `FindDepartingVoter`. They were derived for three replicas, and need a model before they serve five.
  `handoff.Switcher.IsWithheldFrom` also applies only to three voters.
- **The switcher reads the log, the followers and the transactions directly.** Its `Source` has six
  methods, beside two wake-up functions.
- **`raftsnapshot` carries Raft's message as bytes.** The installation stays in the replica, since it
  replaces the replica's state and log.
- **Not moved:** splits, the standbys, the bulk scheduler and the disk-space rules. Each needs most of
  the leader's parts, so its interface would mirror the leader.

## Cost

`handoffdb bench payments --rate 0 --accounts 50000 --duration 10s --server-cores 1`, with three nodes
and the client on three CPUs of a busy machine, alternating, at a steal time of at most 0.4%:

| Build | Payments per core-second |
|---|---|
| Parent of ce36cec | 8,732, 8,776, 8,575 |
| de7ec0b | 9,300, 8,360, 8,411 |

The means are equal, and the median is 3.7% lower. These runs cannot resolve a few percent. The
first two steps were not timed.

## Wrong guesses

- Identical traces do not prove a move. ce36cec kept a removed replica's link-cut time, which had
  ended with its follower, and no seed noticed. Reading `dropFollower` found it, and 6cd5411 fixed it.
- `BenchmarkPayments` in `internal/harness/replay` runs only the storage layer, so it says nothing
  about these moves.
