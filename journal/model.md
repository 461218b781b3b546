# The protocol model

## Problem

Handoff, failover and cross-partition commit interact in more orders than tests can sample.
`model/handoff.pml` explores all of them for two partitions and two transactions. `model/check.sh` takes 35 s
and at most 311 MB on one core of an AMD EPYC virtual machine.

## Keeping the search exhaustive

| Real system | Model | Why it is enough |
|---|---|---|
| Messages | A sent request stays deliverable forever; receiving a response is an optional step | Covers loss, delay, reordering, duplication and a vanishing client without any state |
| Raft log | Applied state and a queue for the tail, which a takeover drops | Keeping a prefix equals applying it first |
| Terms and epochs | One bit: whether the client holds the context's epoch | Epochs are unique and only compared. Without counters, crashes and switches need no bound |
| Deadlock aborts, deadlines, failed conditions, settling queries | An open context may vanish, and an unprepared transaction may be refused, at any time | A superset of the real triggers |
| Liveness | An assertion: if no server step is executable, nothing is prepared | Server steps terminate, so no fairness or cycle search is needed |

The model includes the client's rebuild of a lost context. The property that a planned switch keeps a context
is checked on the leader's state, so a rebuild cannot hide a violation.

| Workload | States |
|---|--:|
| Both update both keys | 523,289 |
| Each debits one key and adds to the other | 107,719 |
| Each updates one key and reads the other | 562,107 |
| One transaction uses a single partition | 42,195 |

No property fails.

## Planted bugs

Each variant runs with only one property enabled, so every property is shown to be falsifiable.

| Bug | Violates |
|---|---|
| The handoff omits read locks | Serializability |
| A takeover does not consume the handoff | No lost update |
| The old leader keeps serving after it proposes the seal | No lost update |
| A commit accepts a context of any epoch | No lost update |
| The target campaigns before it has the seal | A planned switch keeps contexts |
| Status answers aborted without logging a refusal | Agreement |
| The home aborts on a participant's missing record, without a refusal | Atomicity |
| A prepare ignores the committed record | Exactly-once apply |
| A prepared participant never asks the home | Resolution |

## Not modelled

Raft itself and replica recovery; a deposed leader that still answers; splits and changing participant lists;
three or more participants; writes buffered by statements, and provisional writes; range locks; timestamps and
snapshots; read-only commits; retention; an abort proposed behind a prepare that is not applied yet. The model
is maintained separately from the Go code, so it checks the protocol and not the implementation.
