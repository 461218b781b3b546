# A transaction that expired while idle committed

- **Found by:** a model tester.
- **Symptom:** A client paused for 14 s. Its transaction left `txn list`, and then committed. The rebuild validated its reads, and no wrong answer was seen.
- **Cause:** the aborted context still counted as idle, so the next sweep discarded it. The client treats a missing context as a failover.
- **Fix:** an aborted context stays until its client has been told, or until the transaction's timeout. A planned switch hands it off. This also covers a wounded transaction whose client is paused.
- **Rejected:** recognizing the current leader's epochs needs no memory, but a planned switch before or after the expiry defeats it.
- **Cost:** 512 bytes per transaction of a crashed client, until its timeout. A partition keeps the latest 2,048, and none once its loop has used half of its memory. A model tester found that without the first bound, 600,000 of them made a split fail and a drain take 5 to 26 s (`TestAbortedTransactionsOfCrashedClientsAreBounded`). After that or a failover, the client still rebuilds the transaction, which is serializable.
- **Tests:** `TestPausedClientLearnsIdleExpiry` fails without the fix. `TestAbortedTransactionOfVanishedClientIsDiscarded` guards the memory.
