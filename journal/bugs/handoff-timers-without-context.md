# Can a handoff hold timers without their context? (no sequence found)

**Found by** reading. `ImportChunk` passes a nil context to `importTimers`, which panics, if a chunk renews a transaction that no earlier chunk holds.

**Why no sequence was found.** A leader writes timers only for a context that it has exported since its last chunk with `First`, and has not revoked. These ways to lose that copy were read:

| Event | Why the timers do not follow |
|---|---|
| The transaction ends, gets a record, or is rebuilt with the same ID | The revocation resets its `copyState`, and a chunk's ended IDs are imported first |
| A switch or split is abandoned | `CancelExport` resets every context, and the next chunk has `First` |
| A new term or a split consumes the handoff | A new `Manager` follows. The only export after a proposed split calls `CancelExport` first |
| A restart or a Raft snapshot | The chunks are stored with the applied index, and a snapshot closes the standby |
| `partition recover` | It applies the whole log before it discards the handoff |
| A half of a split, or a standby that starts late | It imports every context, from the first chunk |

The simulator's seeds and its tests of handoffs, splits, renewals and gateways imported 2,256 timers without a panic.

**No change.** Skipping such timers would hide a handoff that lacks a chunk.
