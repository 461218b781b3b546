// Package cleanstop lets a node prove that it has stopped cleanly, so that it keeps its votes while
// it is away. A partition with three voters then survives a crash during another node's upgrade.
//
// Without a proof, a restarted replica must ask both other voters (package rejoin), so an absent voter
// is demoted, and its return cannot replace a voter that has died meanwhile. A receipt replaces one
// answer: the stopped node's in its peers' recoveries, or any peer's in its own next recovery.
//
// A keeper ([RunKeeper]) is a client of the metadata partition. It works only while that has five replicas, since
// it would otherwise stop together with the partitions. Every failure of it leads to the behavior
// without receipts, except that a restart beside a stopped voter waits for the metadata partition.
//
// # Protocol
//
//  1. Once a peer has admitted it, each process registers in its node's api.ProcessRecord. That consumes the receipt of its predecessor.
//     It then reads all records, and refuses the earlier processes of their nodes.
//  2. On SIGTERM, a node without leaders waits for its demotion from the metadata partition, which has no receipts.
//     It silences its other replicas, and stores their terms, votes, log positions and recovery counts. It marks the record as stopped only if it is still its own.
//  3. A registered process polls the records of its absent peers. Its leaders do not demote a stopped
//     voter, and its recoveries take the receipt for that voter's reply.
//  4. A replica whose disk matches the consumed receipt needs the reply of only one other voter.
//
// # Invariants
//
//   - No replica sends anything after its state was read for a receipt. The metadata replica runs until the exit.
//   - A recovery uses only a receipt that was read after its start, and only for the same descriptor.
//   - A process that cannot register leaves its predecessor's receipt unconsumed. It then recovers from
//     both other voters, so each knows a higher recovery count than the receipt, which voids it.
//   - A stopped node cannot learn of a peer's new process, and could form a quorum with the previous
//     one. Each of them therefore registers before it reads the other's record, and before it uses any receipt.
//   - An unsafe recovery of the metadata partition may undo a consumption, and voids all records.
//
// See model/stop_receipt.pml and journal/clean-stop-model.md.
package cleanstop
