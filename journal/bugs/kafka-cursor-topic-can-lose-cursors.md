# The Kafka sink accepted a cursor topic that loses cursors

Found by a model tester, on real processes.

**Symptom.** With Kafka's default `cleanup.policy=delete`, the cursor expired during an outage. The sink repeated its initial scan, and a delete never reached the topic. By reading, the topic that it created had the broker's default of one replica.

**Cause.** Only the partition count was checked.

**Fix.** The sink requires `cleanup.policy=compact`, and as many replicas as the topic of the changes, or three. It creates the topic with that topic's replication factor.

**Cost.** The sink needs the right to describe the cursor topic's configuration, and an existing unsafe topic must be altered.

**Test.** `TestCursorTopicThatCanLoseCursorsIsRefused` in `kafkasink`.
