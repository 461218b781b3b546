# A gateway's closes evicted the fences of delayed pins

- **Found by:** reading. A simulator test then showed it.
- **Symptom:** after 128 `CloseSnapshot` calls on a partition, a delayed pin of an earlier snapshot took effect, and retained overwritten rows until its timeout. No read was wrong.
- **Cause:** a gateway asked for a fence at every close, since it could not know whether the opener had an unanswered pin. A partition keeps 128 fences.
- **Fix:** the snapshot's token says that all pins were answered. Nothing renews such a snapshot, so only the opener's pins matter. A token of an earlier gateway lacks the field, and gets a fence.
- **Cost:** none. Most closes no longer change the partition's list.
- **Still open:** 128 later closes that each have an unanswered pin evict the fence. A renewal that never creates a pin was not built: one does so to revive an expired snapshot of an idle partition.
- **Failed attempt:** [a draft](../drafts/counted-pin-fences.patch) counts a partition's fences. Each pin carries the count that its client has cached, and is repeated with the current one if a fence since then has been evicted. That refuses the late pin of the expected failure, and usually costs no round trip. But 128 fenced closes within a round trip then refuse every copy. Beside 2,000 of them per second, which any reader can send, a client 80 ms away opened no snapshot in 4 s, and did without the draft. That is worse than rows that stay until a timeout. Any bounded list has this choice, since it must either admit or refuse the pins that it can no longer judge.
- **Test:** `TestClosesOfGatewayKeepFenceOfLatePin`, and the expected failure `TestKnownIssueLatePinOutlastsItsFence`.
