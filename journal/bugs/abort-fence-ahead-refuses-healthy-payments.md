# An abort fence ahead of a client's clock kept refusing its payments

- **Found by:** a model tester, on real processes, as a regression of [the abort fence](refused-gateway-payments-exhaust-disk.md#the-abort-fence). No release had it.
- **Symptom:** two of three clocks were 10 minutes ahead while the disks were exhausted. After the repair of both, every gateway payment on two partitions aborted, and so did each `handoffdb txn`. A slow clock of the client had the same effect on that command.
- **Cause:** only the abort of a statement or commit told a client of the fence. Such a payment first sends a status query, and a command makes one attempt.
- **Fix:** every abort, and the routes that a client gets when it connects, carry the highest fence of the node's replicas.
- **Limit:** a client that connects only to nodes without such a replica learns it from its first abort.
- **Also documented:** the fence refuses a rebuild. It must, since the record of an idle expiry may be among those that it has replaced. `TestKnownIssueAbortFenceRefusesRebuild` shows it.
- **Test:** `TestClientBehindAbortFenceCommitsAfterShortage` fails without the fix.
