# The restart of any other node lengthened the hold-down of a preferred one

Found by a model tester, on real processes.

## Symptom

After three restarts of a node in region c, the leaders returned to an undrained node in region a only after 32 s.

## Cause

A peer's list of unreachable nodes is up to one ping old. When a third node returned, that looked like a cut link, and counted as a failure of the peer.

## Fix

A cut link counts as a failure after a second. That is well within the shortest hold-down.

## Test

`TestRestartsOfThirdNodeDoNotDelayReturnOfPreferredLeaders` fails without the fix.
