# A gateway's closes evicted the fences of delayed pins

- **Found by:** reading. A simulator test then showed it.
- **Symptom:** after 128 `CloseSnapshot` calls on a partition, a delayed pin of an earlier snapshot took effect, and retained overwritten rows until its timeout. No read was wrong.
- **Cause:** a gateway asked for a fence at every close, since it could not know whether the opener had an unanswered pin. A partition keeps 128 fences.
- **Fix:** the snapshot's token says that all pins were answered. Nothing renews such a snapshot, so only the opener's pins matter. A token of an earlier gateway lacks the field, and gets a fence.
- **Cost:** none. Most closes no longer change the partition's list.
- **Still open:** 128 later closes that each have an unanswered pin evict the fence. A complete fence needs a counter of each partition in every pin, and so a further round trip for each snapshot. That was not built. Nor was a renewal that never creates a pin: one does so to revive an expired snapshot of an idle partition.
- **Test:** `TestClosesOfGatewayKeepFenceOfLatePin`, and the expected failure `TestKnownIssueLatePinOutlastsItsFence`.
