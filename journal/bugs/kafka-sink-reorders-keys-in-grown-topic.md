# Added Kafka partitions reordered the changes of a key

Found by a model tester, on real processes.

**Symptom.** After the topic grew from two partitions to three, a consumer that was behind on a key's old partition got its old value last.

**Cause.** The partitioner hashes a key modulo the current partition count.

**Fix.** Each cursor has the partition count in a header, and all later processes keep it. Refusing another count was rejected, since a topic cannot shrink, so the sink could never run again. A cursor of the release has no header, and takes the current count.

**Cost.** Added partitions stay empty.

**Test.** `TestKeysKeepTheirPartitionsInGrownTopic` in `kafkasink`, which also compares with the release's partitioner.
