# Review of identity, fences and limits

A model that had written none of these features read them together.
Each suspicion became a test before the code changed.

## Faults

| Fault | How it showed | Fix |
|---|---|---|
| The controller took the answer to its announcement of the identity as proof that a node had stored it. The release ignores the unknown field and answers with success. | A simulated node that ignores the field, as one does that is downgraded after its report: version 2 became active beside it. | The version is announced only in a round in which every member reports the identity. That costs one round. |
| A large read held its memory for results while it waited for a confirmation of leadership. A leader whose follower is recovering never gets one. | Three processes, with node 3 killed and node 2 restarted. After eight reads of 1 MiB, a status request on the same connection had no answer for 60 s. By calculation, 32 such clients stop every listing on the node, including those of `partition recover`. | A large read is confirmed first, and then reserves its memory and reads again. The same run took 0.5 s. |
| A gateway's large request left its quota after 5 s, and then counted nowhere. Meanwhile all small calls waited, even the commit that would release the lock. | None of 80 blocked requests of 4 MB was refused in 60 s. | It leaves the quota after 1 s, as on a node, and then counts toward 128 MiB, beyond which large requests are refused. |
| A restore resent its writes to full disks for ever, without a message. | A simulator script. | It uses the rule and the error of commits. |
| A recovery chose the ID of a lost child without telling a surviving metadata partition. | The next split failed with `partition ID 5 is not available`. | The recovery reserves the ID. |

For the large read, releasing the memory after a second was considered and not built: each resent copy
would take another turn, and a connection has only four turns a second. Reading twice costs only
linearizable reads of 16 KiB or more. Snapshot reads and statements need no confirmation.

## Naming the limit

The text of a limit travels in the `key` field of the outcome. A new field was the first choice, but a
client repeats an abort's outcome in its `Finish`, and the release refuses one with unknown fields.

A refused snapshot is resent for about a second. Refusing at once would fail a burst of over 1,024 short
scans, and a program that closes one snapshot and opens the next, since `Close` is one-way.

## A scan's last page

gRPC's `SendMsg` only enqueues a page, so a gateway's scan released its slot while its last page was still in
memory. On two cores, 1,000 scans of 1 MiB peaked at 406, 1,640 and 1,699 MiB. A scan now keeps its slot until
gRPC frees its last large page, and four runs peaked at 285 to 304 MiB. The first guesses, the release of slots
during an outage and the repeated read after a confirmation, were wrong.

## Suspicions that were wrong

- Entries that wait behind 32 MiB of unapplied ones keep their order with membership changes, which use the same queue.
- Closing an idle connection ends no transaction. A resent one-shot commit is marked as resent, so its refusal is not taken for an abort.
- A commit that is proposed behind its own spill is applied by the release in the same way.

## Left open

- A gateway's scan keeps its slot while its partition is unavailable, so 256 of them delay other scans until their deadlines.
- If the metadata partition loses its record of a restore while the fences survive, neither `backup restore` nor `backup abandon` lifts them. Such a cluster holds only a partial restore, and can be founded again.
- `partition recover --accept-loss` writes fields that the release ignores, even at format version 1. After a downgrade, a lost transaction may be reported as aborted.
