# Candidates that depose a working leader

## Problem

An independent check of client histories restarted each node with SIGTERM while leaders moved to random voters. In 6 of 13 runs, a switch to the node that had just returned lost all contexts of a partition. The term rose by 3 or 4, and the partition paused for about 220 ms.

The simulator had missed it for two reasons: its random runs allow a lost context after a fault, and a returning node's connections all came up together. With up to 300 ms of delay per connection, the trace of a failing seed showed this:

1. The target asks for votes in term 83. The third voter gives its vote, but has not yet exchanged pings with the target. It knows no leader and no healthy candidate, so it campaigns at once.
2. The old leader and the target both grant that pre-vote, because between two terms neither has a leader to protect.
3. The target wins term 83 and appends its first entry. The vote request of term 84 deposes it.
4. The third voter loses, since its log is now older. After 200 ms the target wins term 85. Its entry of term 83 commits and consumes the handoff, so term 85 starts without contexts.

## Decision

The rules are in `internal/partition/disruption.go`. They only drop messages and start terms, and change no format.

- **A planned election is protected like a leader,** for at most 200 ms and only while its candidate is healthy. That covers a switch, and a leader's campaign for its own next term. Other elections are not protected, so a failover and a split vote take no longer.
- **Votes are filtered like pre-votes,** whatever their term. A granted pre-vote can be arbitrarily old when its vote request arrives after a cut.
- **A leader that meets a newer term without a leader hands off to itself** instead of stepping down. A sealed leader, and one that has not served yet, drops the message for a bounded time.
- **A returning peer gets an immediate reply and a whole echo timeout.** Its first pings echo one from before its absence. It used to count as healthy, take leaders, and be suspected a few milliseconds later.

## Measurements

Seeds of `internal/sim/return_test.go` that lose a context or take a second term:

| Version | SIGTERM | Kill | Pause | Cut | Third voter suspects target | Candidate with newer term |
|---|---|---|---|---|---|---|
| Release 2b5ac65, 50 seeds | 22 | 30 | 2 | 14 | 50 | 50 |
| Before this change, 50 seeds | 30 | 26 | 2 | 2 | 50 | 50 |
| Without the immediate reply, 150 seeds | 0 | 0 | 1 | 0 | 0 | 0 |
| All rules, 500 seeds | 0 | 0 | 0 | 0 | 0 | 0 |

An earlier form of the test also delayed the pings of a paused or cut node separately from its data. Pause and cut then failed in 27 and 43 of 100 seeds before the change, in 4 and 1 of 100 with the election rules alone, and in 2 and 0 of 150 with the whole echo timeout. See the last section.

## Wrong guesses and rejected options

- The first version kept the old exemption for requests that skip a term, on the theory that they prove the receiver out of date. A returning candidate repeats its pre-vote from its own higher term, so it got through. The exemption is not needed: a leader that has stepped down campaigns itself, and its requests pass.
- Making only the third voter wait for its candidate (not built) misses the case in which it already knows the new leader and still suspects it.
- Letting a handoff outlast a term with only an empty entry (not built) is unsafe. That term's leader may have served, and given locks away without logging anything.

## Pings that return later than data

A target whose data connection worked while its pings stayed away for the whole timeout was suspected after it had taken over. That caused the last two failures above. With separate delays after every fault, 3 of 400 pause seeds failed, and the test and `docs/guarantees.md` exempted the case.

Votes and their requests now travel on the connection of the pings. A node therefore wins only once its pings reach a majority and theirs reach it, and the detector answers the first ping after a silence at once. A target whose pings stay away never wins, and the old leader's forced election keeps the handoff. It costs nothing per payment, and the release dispatches a message the same way on any connection. `TestSwitchToNodeWithDelayedPingsKeepsTransactions` failed at its first seed before.

The stricter test then failed in 1 of 200 cut seeds. A delayed vote made the target win in the same turn in which a rival's request for the next term arrived. The replica did not know yet that it led, so it stepped down, and its first entry later consumed the handoff. It now processes Raft's output right after a vote. 500 pause seeds and 500 cut seeds pass, without the exemption.

Not built:

- Counting Raft messages as pings. The loops would have to report each message to the detector, and an idle partition sends none.
- Waiting for a fresh ping before the seal. It adds up to a ping interval to every switch.
- Letting a node keep a handoff that its own term consumed without ever serving. That is safe, since no other term can have committed an entry in between, but no seed needs it any more.

A leader that returns after a majority has begun to elect its successor still loses its contexts. No switch is involved: it was silent for the whole timeout, and its successor may have given the locks away. That is a failover, and the client rebuilds.
