# Proving a clean stop

A stopped voter was demoted, so a crash of another one stopped a partition although a majority returned: 16 of 30 partitions in
the reproduction. Three replicas cannot tolerate a dead node and an old disk by themselves, so either design needs a third party.

## Options

Both were first modelled with one old disk, and passed. Commit 00c2de6d has those models.

| Design | States | Decision |
|---|---|---|
| The stopping node stores a receipt in the metadata partition, and keeps its votes | 480,274 | Built |
| The metadata partition fences the dead voter, and the survivor continues with the learner | 1,208,710 | Rejected. It changes voters outside the log, and needed six rules. Its first version lost a commit: the survivor's disk was rolled back after the fence, and it recovered from a learner that lacked the entry |
| The controller runs the lossless `partition recover` | | Rejected by reasoning. The survivor's old disk and the dead node, if that returns, would serve old rows |
| The other voters keep the receipt | | Rejected by reasoning. The one that has confirmed the next start can be the one that is rolled back |

Both modelled designs make a restart beside an absent voter depend on the metadata partition. That is a new cost: before, two
voters could restart by themselves 5 s after the third had stopped. Receipts are therefore used only with five metadata replicas.

## What the first model lacked

- **Clones.** A stopped node cannot admit a peer's new process, so after its return it could form a quorum with the previous one. Each
  process now registers in the metadata partition. The registration also replaces the consumed ID, and makes a late store harmless.
- **A second stopping node.** A process that recovers with a peer's receipt syncs its count on one voter only, so it must have consumed its own.
- **The receipt ID on the disk** is gone. Comparing each replica's term, vote, position and count needs no write, and also notices a partial restore.

The new model found a fault in my first rules after 5.1 million states. A process read the registered processes only if it used its own
receipt. One that used a peer's receipt instead then recovered from the previous process of a cloned node, whose successor had used the
first one's receipt. Every process now reads them after its registration (`READER_SKIPS_IMPORT`).

`model/stop_receipt.pml` is exhaustive in 232,825 states with two starts, and in 10.7 million with three, and each of its nine planted
bugs gives two conflicting quorums. It has no terms, splits or changes of members: a receipt holds for one descriptor generation. The metadata
partition is a set of registers there, so its unsafe recovery is not modelled.

## Simulator

`TestReceiptSeeds` found that Raft frames bypassed the gate that silences a stopping node, because the outbox kept its senders. A node
then acknowledged a commit after its receipt, and an old disk elsewhere lost it. The same gap let a removed node keep sending.

No seed finds a missing import of processes: with five nodes, the recovery of the metadata replicas passes them on too. Only the model covers that rule.
