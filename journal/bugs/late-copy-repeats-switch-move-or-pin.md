# A delayed request repeated a switch or move, or pinned a closed snapshot

- **Found by:** [declaring](../late-copies.md) what a late copy of each request does. Simulator tests then showed it.
- **Symptom:** a copy moved a leader or a replica again after that had been undone. A copy of a `Pin` kept overwritten rows for a closed snapshot, until its timeout.
- **Cause:** the requests only stated their goal.
- **Fix for switches and moves:** the request has the term, or the descriptor's generation, of the sender's cached route. With another value, the leader changes nothing and answers with its route, and a sender that is still waiting repeats the request. That needs no format version.
- **Fix for pins:** a client knows whether a copy of its pins is unanswered. Only then does its `Unpin` ask for a fence, and the partition stores the snapshot's ID, for the latest 128. A gateway [reads that from the token](gateway-closes-evict-pin-fences.md). That needs format version 5. The flag is outside the `Unpin`, whose unknown fields a node of version 4 refuses.
- **Rejected:** storing every closed ID would turn the list over within milliseconds under many scans. A list in the leader's memory ends with a switch.
- **Cost:** one more round trip for a switch or move with a stale route. Up to 1 KiB in the state of a partition with snapshots of a gateway.
- **Not covered:** released commands and clients send no fence. A pin that is delayed past 128 fenced snapshots of its partition still takes effect. A request that had no effect, because it was refused or had not arrived, can still have one in the same term or generation.
- **Why the nodes cannot fence a released switch or move:** its request names only the goal. After the operator has undone it, a delayed copy has the same content as a new command with that goal, which must succeed. The request ID does not help, since the delayed one can be the only copy on its connection: the command's resend took another.
- **Why they cannot fence a released pin, or any before version 5:** it has a random ID and no time, and its `Unpin` does not say whether a copy is in transit. So a node would have to keep every closed ID without a bound, or refuse new snapshots. Version 4 also has no place for a fence that outlasts the leader. A bounded list fails [even with the client's help](gateway-closes-evict-pin-fences.md).
- **Test:** `TestFencedCopySeeds`, with four planted bugs that take out the fences. It replaces two expected-failure tests, whose handwritten requests had no fence; it records those of the real client and command instead.
