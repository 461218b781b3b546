# A batch of small reads stalled a node after a move

**Found by** a model tester.

**Symptom.** One `GetMany` of 4,000 values of 3 bytes kept a loop busy for 4 s, and the node lost its leaders.

**Cause.** In a copied table, small rows share a block with the next value of 1 MB. The probes and the reads decompressed it for each key, and were charged only for the value.

**Fix and cost.** Both are [charged by their duration](conditions-beside-large-blob-values-cause-failovers.md), so the page ends early. The batch still takes seconds, in steps.

**Test.** `TestSlowReadsEndPage`.
