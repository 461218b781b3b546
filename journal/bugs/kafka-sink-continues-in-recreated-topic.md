# The Kafka sink continues from its old cursor in a recreated topic

- **Found by:** a model tester, by reading. A test with an imitation of Kafka then showed it.
- **Symptom:** after a topic was deleted and created under the same name, the sink continued from its cursor without an error, and skipped `--initial-scan`. The new topic lacked all earlier rows.
- **Cause:** the cursor's key has only the topic's name.
- **Fix:** each cursor has the topic's ID in a header, and a sink refuses one with another ID. The sink of format version 4 ignores the header.
- **Rejected:** starting again by itself would repeat every change in a topic that was copied to another Kafka cluster together with the cursors.
- **Cost:** such a copy is refused too. A cursor of format version 4, and brokers without topic IDs, are not checked. A topic that is replaced under a running sink may be noticed only at its next start.
- **Test:** `TestCursorOfDeletedTopicIsRefused`.
