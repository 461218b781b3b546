# With clock skew, a backup held a credit without the debit before it

**Found by** a model tester. The manual had described the reordering as a limit, without naming clocks or backups.

**How it showed.** One leader's clock was 20 ms ahead. A client committed a debit there, and after its acknowledgement a credit on another partition. About half of 100 backups had more credits than debits.

**Cause.** A snapshot read at the highest clock of its pins. Until the second round advanced the slower partitions, they stamped new commits below that timestamp, while the fast one already stamped above it.

## Options

| Option | Why not |
|---|---|
| The client sends its last commit timestamp with its next commit | It covers one client only |
| The second round reports commits since the pin, and the client repeats | The pins are not simultaneous, so a commit before a late pin can follow one after an early pin. Under load it also never ends |
| Nodes adopt the highest clock that they hear of | It only shrinks the window to a network delay, and spreads a wrong clock |
| The client holds commits between its two rounds | A distant or paused reader would stall payments, and released clients would not get the fix |
| Partitions advance to a timestamp that is announced first, and hold only acknowledgements | Concurrent snapshots would overtake each other's timestamps |

Some waiting cannot be avoided. If one partition already excludes new commits while another still includes them, two clients can produce the wrong order, and no message between them tells anyone.

## Fix

The leader of the range's last partition coordinates a *cut* before it answers its pin (`internal/txn/cut`). All partitions stop stamping, report their clocks, log the highest, and confirm that they have stamped nothing meanwhile. Safety rests on that confirmation and on the log, not on the hold's timeout.

- The client is unchanged, and still takes the highest answer. The other partitions therefore must not answer above the cut. One that answers before its hold cannot. One that answers during it fails the attempt if it was higher. One that answers later returns the cut, which is stored in its pin.
- A prepared transaction may be acknowledged with a timestamp from a partition outside the range. Waiting for its outcome could deadlock with the hold, so the coordinator reads that partition's clock.
- Overlapping holds could starve a commit. After it has waited for 5 ms, further holds wait behind it or are refused, by the number of their failed attempts, which cannot deadlock.
- The first version starved under back-to-back switches, since no leader lasted for a whole attempt: `TestSnapshotsAndBackupSumExactlyUnderPaymentsAndSwitches` failed 3 of 6 runs. A planned switch therefore keeps serving for up to a second until earlier cuts end. `TestSnapshotsOpenWhileAllTheirLeadersSwitchContinuously` fails without that.

It needs format version 3. A client of format version 1 does not send its range, so no node can know which partitions to hold, and it keeps the old order.

## Cost

Opening a snapshot on several partitions delays their commits. With 6,000 partitions on three nodes, which shared four cores with the client on a busy machine, and eight payers:

| Build | Opening, ms | Slowest payment meanwhile, ms |
|---|---|---|
| b5b7aaa | 629, 765, 921, 724 | 64, 96, 135, 59 |
| With cuts | 955, 979, 961, 924 | 374, 310, 329, 419 |

A model tester, also on four cores, saw payments of 1.55 s with 15,000 partitions and 3.3 s with 30,000, against 0.16 and 0.32 s without cuts. [Holds per event loop](wide-cut-stalls-payments.md) removed that. Without snapshots, a commit pays one comparison and two counters.

## Tests

`TestSnapshotOrderSeeds` fails at seed 19 without the cut, and at seed 43 without the hold; both are planted bugs. Without the outside clocks it needed 3,031 seeds, so that case has a script, `TestCutIncludesAcknowledgedCommitWhoseTimestampComesFromOutsideItsRange`. The history checker now requires strictly serializable snapshots, in the simulator and in `verify`. The reproduction passes, with 100 backups and 500 scans.
