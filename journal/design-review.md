# Design review

The packages were written in parallel, so the whole tree was reviewed for repeated logic,
unused code, names, and agreement of the manual with the program. The commands of the
manual's pages on the command line, backups and certificates were run on local clusters,
and the four input formats were fed other line ends, a BOM, stray blanks and empty files.

## First review: defects

| Finding | Change |
|---|---|
| Founders with different node lists or split keys accepted each other, although their partitions overlap | The handshake compares a digest of those arguments |
| `1=a:1@east,2=b:1` on one line of a node file was one node in the zone `east,2=b:1`. A BOM was an error | The first is refused, the second accepted |
| Trailing blanks, a line of blanks and CR line ends silently became split keys | Refused with the line number; such a key must be quoted |
| `node list` showed the reason of the last recovering partition only, and none for the metadata replica | It shows each distinct reason |
| The counter of early lock releases was not exported, which failed a test | Exported |

For the founders, comparing descriptors in gossip was rejected without building it: Raft
messages flow before gossip does. The handshake is the only point that precedes both. The
digest that it compares covers node IDs, zones and split keys, but not addresses, which may
change. It is stored in the data directory, and a joining node adopts the cluster's.

## First review: structure

| Finding | Change |
|---|---|
| Replica states were string literals in nine packages | An enum in `api` |
| Four test packages defined the same `requireNoError` | testify |
| Nine packages had their own cancellable sleep or polling loop | `internal/util/wait` |
| The end-to-end tests set up a cluster twice, and had two checks for a failing command | One of each |
| One command file held subcommands of three groups | One job per file |
| Six identifiers were exported for no other package | Unexported or removed |
| Names such as `drive`, `enlist`, `think`, `forget` and `victim` | A verb and a noun, or the technical term |
| Five pages of the manual held measurements. Limits were on two pages, in KB and in KiB | One page for each |

## Second review

The second review read all hand-written code except most tests, the Spin model and the console's
HTML and CSS. Tests were searched for missing assertions and for vocabulary instead. The manual's
commands were run on local clusters, as were the six benchmarks of the command-line contract at
small sizes. The peer benchmark, the systemd unit and the alert rules were read, but not run.

Most defects lay between two features that each had tests.

| Finding | Change |
|---|---|
| `Add` to a value of 1 MiB could lengthen it by a digit. Every later backup was then refused as damaged | `Add` refuses a suffix that leaves no room for the longest integer |
| On a decommissioned node, a health check of the gateway crashed the process, and `/readyz` and `/metrics` failed | They report that the node is not ready |
| The placement controller kept its first certificate after a reload. Once that was no longer trusted, a new or restarted node looked dead to it | A reload restarts the controller |
| A node certificate without `clientAuth` was loaded, although peers refuse it | Refused at the start and at a reload |
| The expiry metric ignored an authority that expires before the certificate | It covers the chain |
| When a new node had a dead node's address, `node drain` of the dead one drained the new one | A status names its node, and is checked before a drain |
| A client accepted nodes of two clusters, and merged their routes | It keeps to the cluster that answered first |
| Each unknown partition ID in a status query stayed in a gateway's route cache | The entry ends with its last call |
| A snapshot that was renewed too late reported an invalid request | `ErrSnapshotExpired` |
| With 1,024 snapshots on a partition, their renewals were shed | Only new ones are |
| `txn -e` dropped the statements after a `commit`, with exit status 0 | Refused before anything runs |
| A BOM made `txn` drop its first statement and commit the rest, with a message that read like success | The BOM is ignored, and the message is reworded |
| `verify` with an application certificate made no switch, and reported success | Refused |
| `cert --lifetime 0` meant the default, and `partition move --from 0` added a replica | Refused |
| A backup's split keys had mode 0644, where the manual says 0600 | 0600 |
| No history check covered the gateway | See [gateway.md](gateway.md#history-checks) |
| An unused method, a field of pings that nothing read, two stale comments, and two files whose names differed by an abbreviation | Removed, no longer sent, corrected and renamed |

The 60 largest pairs of repeated lines were generated code, imports, field lists, similar test
cases, and the gateway's `.proto` file, which has no imports on purpose.

## Third review

The third review read the changes to the protocol since the second began: snapshots across terms,
growth from one founder, the handoff copy, decoding without copies, the partial flush, peer votes,
eager wounds, the check of participants, the abort broadcast and the value cache. It did not read
the changes to the benchmarks or to the history checker.

| Finding | Change |
|---|---|
| A leader with a stalled disk withheld its handoff from the third voter, although only both followers were a majority. They elected a leader without the handoff, which lost every open transaction. The random runs allow that loss after a disk fault, and the script for a stalled disk had no handoff to copy | A stalled leader withholds nothing |
| The record of a large transaction pointed into its spill entries, so a follower kept up to three of them in memory, outside any budget | The record has its own copies |
| The guarantees said that a wound spares a holder that has begun to commit. It spares one only if its commit is logged everywhere | Reworded |

No code modifies, or appends to, a slice that points into an entry.

Three checks of the tests:

| Question | Result |
|---|---|
| Is the rewritten `TestControllerUsesReloadedCertificate` as strict as before? | Yes. Without the controller's restart it fails, as the controller never reaches the new nodes |
| Do the random runs withhold the log from a third voter? | 5,201 appends in 2,000 seeds |
| Do they crash a node after a partial flush? | Seldom. 600 seeds skipped a partition in 119 flushes. Flushing its rows without its applied index failed 3 of 3,000 seeds, and is now a planted bug |

The overload benchmark was rerun; see [overload.md](overload.md#after-the-larger-burst).

## Fourth review

The fourth review read the acknowledged release, the bulk throttle, the cache size and the client's
admission. It found no way in which they abort a live, prepared or committed transaction, or return
a wrong result. A node of `4225807` answers `Release` with an error, which the client does not repeat.

| Finding | Change |
|---|---|
| The throttle delayed a lock holder, which was a long lock wait and renewed the congestion. In the simulator, 40 transactions that lock one key and then read or write 300 KiB took 6.8 s, against 0.3 and 0.5 s without the throttle | A transaction with waiters is exempt: 0.3 and 0.7 s |
| Throttled promotions finish four transactions per second and partition, but so does each stream of spills. Four streams left 61 provisional owners after 5 s, and every read visits them all | Cleanup is exempt above 16 owners |
| The client's backlog limit refuses a finite burst. Of 60,000 concurrent `Run` calls on distinct keys, 39,888, 43,780 and 44,669 failed as overloaded at `8db25e9`, and of 20,000 about 12,000. The client of `4225807` committed all 60,000 on the same three nodes in 1.0 to 1.7 s | The limit applies only after a node has refused a request. Four bursts of 20,000 then failed nothing. Of 19 bursts of 60,000, two still failed about half, presumably after such a refusal, against none of 19 with the old client. The cost is in `overload.md` |
| Calls to a silent partition count toward that limit on all others. With 4,200 of them, a healthy partition refused 136 of 200 concurrent transactions in the simulator, and at `4225807` none | The same change. Within 10 s of a refusal they still count |

One run of `bench large-txn` with the larger cache added 173 MB to a node's memory, within the limit of 256 MB.

Checks of the tests that were changed:

| Change | Verdict |
|---|---|
| `TestLargePartitionSplitsByItself` flushes by compressible rows | As strict as its first version: it has the same sizes, and fails if the threshold is tripled |
| `TestLocksOfLostRollbackExpireAfterOutage` drops `Release` | Needed. It also passes without that, but then a release may end the locks instead of expiry |
| `TestRollbackSeeds` duplicates no packets | Sound. The guarantees require a connection that does not, resends still occur, and `TestSeeds` keeps duplicates |
| It skips the metadata partition | Sound. With it, 3 of 10,000 seeds failed. The two that were traced held an administrator's abandoned commit, which has no release and expires after 10 s |
| It requires only leaders | The former check was wrong, and failed 2 of 40,000 seeds at `c534a94`. In seeds 29664 and 33221 a link of pings stayed blocked for 2.3 s after the faults had ended, longer than the dead timeout of 1 s. The demotion was correct, and health returned 0.2 and 0.3 s after the link did. But the replacement never required that, so the test now ends by waiting for convergence, of the metadata partition too |

## Left as it is

- The controller's restart could be avoided by a TLS configuration that follows reloads. Go
  has no callback for the trusted authorities, so that would mean verifying chains by hand.
- A status query for a partition that does not exist is `UNAVAILABLE` at the gateway, since a
  missing route does not prove that.
- `backup verify` does not check `split-keys.txt`. A restore reads the manifest, and should not
  fail for a file that it does not use.
- `verify`, `bench` and the simulator each have a check that all replicas have caught up. They
  wait for different conditions.
- The value of a `put` statement keeps its trailing blanks, as documented.
- `--partitions` is ignored when split keys are given, as its help says.
- A context that a handoff imported keeps its chunk in memory. That is bounded by the size of the
  handoff, and copying would undo the gain of decoding in place.
- A node above its budget for all logs may drop chunks that the third voter has yet to get. That
  voter then needs a snapshot. This follows from the code, and was not reproduced.
