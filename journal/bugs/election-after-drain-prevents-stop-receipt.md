# A node that won an election after its drain stored no stop receipt

Found by a model tester, on real processes.

**Symptom.** Another node failed shortly before a SIGTERM. The stopping node exited with neither a receipt nor a warning, and after its return their shared partitions waited for the failed node.

**Cause.** While the node waited for its demotion from the metadata partition, it won a partition of which it had the newest log. A node with leaders cannot silence its replicas, and it tried only once.

**Fix.** It repeats that until the leader has been handed on, within the existing 2 s, and otherwise logs why it has no receipt.

**Test.** One of the 13 timings of `TestNodeThatWinsElectionAfterItsDrainStoresReceipt` failed before the fix.
