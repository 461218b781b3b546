# An old disk beside an empty one lost commits silently

Found by a model tester, on real processes.

## Symptom

Node 1 was down during a commit. All nodes then started, node 2 with a copy of its disk from an earlier process and node 3 with an
empty disk. The partition served without the commit.

## Cause

What a peer knew of another replica's log was in memory only. An old disk also answered other recoveries as unmarked until its
own probes were answered.

## Fix

Every log record holds two values for each member: a committed index that it has held, and the count of its recoveries. Leaders and
recovery replies pass them on, so a new disk gets them too. A replica with less than either is marked. A value leaves its node only once
it is durable there, so a power loss marks nothing.

Recovery has a second round. It begins once the first has found at most one marked voter, and the new count is synced. Each voter
syncs that count, compares its own disk with what the first round has collected, and answers again.

| Option | Result |
|---|---|
| Mark all replicas if a peer's `processes.json` has a process that the disk does not know | Rejected by reasoning. The file also has the processes that never recovered, such as one on an empty disk. The original disk would be marked when it is put back, which is the only remedy without a loss |
| Held indexes alone | They miss the reproduction, in which the log need not grow between the copy and the failure of node 1 |
| Announce the count without waiting for the voters | The model finds a loss (`COUNT_NOT_CONFIRMED`) |
| Mark only from replies to the replica's own probes | The model finds a loss (`PROBE_DOES_NOT_MARK`) |

`model/recovery.pml` found two more losses in the first version. A count could arrive in one voter's second reply after the old disk had
given its own, so that voter is asked again. And the probe of an old disk that did not know of its age lowered a marked replica's floor.

In 1,200 random seeds without disk faults, 3 replicas were marked wrongly. Each had been removed and added again, and a peer that had missed
the removal still had its predecessor's higher count. A count therefore starts from the descriptor's generation.

## What remains

The copy is from the node's last completed recovery or later, and the third voter has synced no news of that replica since the copy. It was
down or cut off, or it crashed within about a second of the partition's last commit, or it is old too. Compare the history in
which all three nodes stop at the moment of the copy, and one disk is then wiped. The three replicas hold the same in both, and that
one must recover unattended. No rule can tell them apart. A sole voter without other replicas has no peer at all.

Another partition of the node may have evidence that the disk is old. It is not used: it would be reliable only if each recovery
waited for those of all the node's partitions, so one unavailable partition would stop the others.

## Cost

Each recovery takes one more round trip and two more syncs, which a node's replicas share. Each append, heartbeat and log record is
about 30 bytes longer, and a follower allocates the entries. A replica writes one more record when its partition becomes idle.
Earlier builds ignore the new fields, and their replies need no second round.

## Tests

`TestOldDiskBesideEmptyDiskIsMarkedAfterRestartOfAllNodes` fails without the fix. `TestPowerLossesMarkNoReplica` and the model's
`RESTARTS_MARK_NOTHING` check that crashes alone mark nothing.
