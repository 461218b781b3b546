# A drain counted a voter that was still catching up

Found by a model tester, on real processes.

## Symptom

Node 3 restarted within 3 s, with a backlog behind a slow link. `node list` showed it as recovering, but node 1 accepted a drain. Once
node 1 had stopped, commits took up to 7.8 s.

## Cause

The drain consulted only the leader's list of lagging voters, which a voter enters through a promotion or an empty disk.

## Fix

A node asks its peers before a drain, and counts a voter only if that says it has caught up, by the
[rule of `node list`](node-list-shows-wiped-node-as-caught-up.md). That rule also covers a follower that falls behind without a restart: it
is recovering while it lacks entries that its leader has reported as applied for more than a second. The end of a move likewise checks the
progress and the mark of each voter that stays.

Adding such voters to the leader's list was rejected. It would be a second definition, it needs a leader, and the list also delays
demotions and elections. The controller still plans moves from that list, but they cannot end early.

## Cost

A drain begins one round trip later. Earlier builds do not answer, so until format version 3 is active, a drain that needs such a node
waits 2 s, and then judges it by the leader's list.

## Tests

`TestDrainIsRefusedWhileUndemotedVoterCatchesUp` and `TestMoveEndsOnlyAfterUndemotedVoterHasCaughtUp` fail without the fix.
