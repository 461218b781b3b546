# Session leases

`model/session_lease.pml` specifies one lease per client session and node. [The implementation](session-leases.md) differs in three ways. A transaction that a renewal omits is only silent since
its last request, so renewals are ordered by a sequence number and need no highest one. Followers get renewals too. A
backlogged node slows its clock instead of reading all renewals first.
The search is exhaustive in 976,950 states while the coordinator moves, and 853,724 while the participant does.

| Rule | Planted bug |
|---|---|
| A first statement counts as a renewal | `STATEMENT_STARTS_NO_LEASE` |
| A renewal names the driven transactions. An omitted one is abandoned | `RENEWAL_NAMES_NOTHING` |
| It has the highest sequence number begun, and says nothing about later transactions, since it may be delayed | `NO_HIGHEST_SEQUENCE` |
| It never recreates a context | `RENEWAL_REVIVES_CONTEXT` |
| A node reads the renewals that have arrived before it expires a transaction or seals a handoff | `RENEWAL_QUEUED` |
| The seal carries the lease's age, as a duration | `LEASE_NOT_MOVED` |
| The target takes the minimum of that age and its own | `HANDOFF_OVERWRITES_LEASE`, `HANDOFF_RENEWS_LEASE` |
| A leader releases no lock after the seal | `EXPIRY_NOT_IN_HANDOFF` |
| Silence aborts only holders with idle expiry | `IDLE_EXPIRY_IGNORED` |
| A holder whose prepare record is proposed or applied is never aborted locally | `PROPOSED_HOLDER_ABORTED`, `PREPARED_HOLDER_ABORTED` |
| Silence or abandonment makes the coordinator force its outcome. A missing lease counts as silence | `SILENCE_FORCES_NOTHING` |

The rules met no counterexample. With both leaders moving and a timeout of three ticks, the search exceeded 1.5 GB
at 24 million states, so one leader moves and the timeout is two ticks.

## Not modelled

Both leaders moving in one run; several transactions or sessions; splits; the rebuild of a lost context; clock drift;
and how the client learns the new leader, which must happen before the moved lease expires. The time between seal and
takeover does not count toward the bound on blocking. That bound says that a waiter can act, not when the outcome arrives.
