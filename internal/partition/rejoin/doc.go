// Package rejoin lets a replica return to its partition after a restart, although its disk may be
// old, copied or empty.
//
// Each replica has a [Machine], and each event loop a [Service]. Only [DiskCheck], [IntactRanges] and [Receipts] are
// safe for concurrent use. The caller keeps the replica out of Raft until [Target.JoinGroup], and from
// then on neither votes for nor campaigns with a log for which [Machine.IsBelowFloor] holds. A
// machine only reports that a replica must be stopped or deleted; the caller does that.
//
// # Recovery
//
// A replica cannot tell from its own disk whether it has forgotten votes or acknowledged entries.
// Whatever it forgot involved another voter, so after every restart it asks all other voters for
// their term and last log position. It then casts no vote in a term that they have reached, and
// none for a log older than theirs, which is its floor. If a leader finds that a follower has lost
// acknowledged entries, it hands off to its own next term, which resets Raft's view of that
// follower. If a voter is unreachable, another replica's node forwards the probes and replies. A
// sole voter asks witnesses instead: its learners and the nodes at its join addresses. All this is
// safe only if the node's previous process is never heard again (package processepoch).
//
// With three voters, the receipt of a clean stop can replace one answer (package cleanstop).
//
// # Five voters
//
// Each round of a recovery may omit one of five replicas, unless it votes in a smaller configuration that
// needs all replies (api.ListRequiredVoters). A floor that only such a voter reaches is dropped by another recovery. That voter may be a leader or a candidate that has counted a
// forgotten acknowledgement or vote. The rest of its quorum then includes a voter that has synced
// the new recovery count. The caller must therefore send all known counts with each Raft message of
// such a partition, and discard what a voter has contributed under a lower count. The metadata
// partition omits a voter only in a cluster with five replicas. See journal/five-replicas-model.md.
//
// # Lost data
//
// The answers prove nothing if their senders have lost data too. A replica that starts empty, runs
// on a copy, or whose disk a peer knows to be old, therefore has HasLostData set in its log until
// it has applied its floor. Messages, records and status output call that "marked". Recovery ends
// only if api.FindLostVoters finds no set of such voters that could hide a commit, and such a
// learner is not promoted. Otherwise the partition waits for an operator's unsafe recovery. See
// journal/marked-replicas.md.
//
// A start that drops the log's last write sets the weaker HasDroppedTail on all replicas. That write
// may also have created replicas, so a partition that was split off before the start inherits the
// flag from its ancestor, whether it has no replica, an empty one, or gets one from the split.
//
// # Evidence of an old disk
//
// Each log record holds, for every member, a committed index that it has held and the count of
// its recoveries. Leaders and replies pass these on, once they are durable on that member. A
// recovery has two rounds. The first collects the voters' values. In the second, each voter syncs
// the new count, and compares its own disk with the collected values before it answers.
//
// A log that lacks an entry of its own last process is from a rollback of the whole node, so the
// [DiskCheck] then marks all recovering replicas. Recoveries beside a marked or recovering voter wait for that check.
//
// # Divergence
//
// If all voters restart beside a learner or a voter with lost data, they wait a second for
// gossip, and up to 5 seconds for a reachable learner. Old disks can still form a majority while
// all other nodes are down. Raft cannot detect that, since both logs may use the same terms. The
// first leader after a restart therefore logs a history point with a random nonce, and replicas
// exchange their applied position and last point. Five voters can elect a replica that has not
// restarted, so each of them logs a point in its first term after any member's recovery. These leave
// Raft and stop the other replicas, until an unsafe recovery:
//
//   - A replica that finds a conflict with its own state.
//   - A replica whose committed entry a current leader's append contradicts.
//   - A leader whose log lacks a descriptor from the directory.
//   - A replica that has served after an unsafe recovery replaced its log, which shows in a later
//     clock or in a point that the recovered descriptor does not list.
//
// A replica that was removed in its absence is compared before it deletes itself. A split passes
// the last point to the child, and a divergence stops the partitions that start in the replica's range.
package rejoin
