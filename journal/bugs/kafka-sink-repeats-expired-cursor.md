# A Kafka sink gave the wrong advice for an expired cursor

- **Found by:** a model tester's lead, that a sink cannot reset its cursor after `ErrFeedExpired`.
- **Symptom:** `--initial-scan`, the remedy for other readers, has no effect while the cursor exists.
- **Rejected:** a reset in the same topic. The scan has no record for a row that was deleted during the gap, so consumers would keep it.
- **Fix:** the error and the manual name the remedy that works: a new topic with `--initial-scan`.
- **Test:** `TestKafkaSinkExplainsExpiredCursor`.
