# A clone that had been refused made the original restart later

Found by a model tester, on real processes.

## Symptom

A clone of a running node exited with the documented error. At the next start of any other node, the original logged that it was superseded, and restarted.

## Cause

The clone registered its higher epoch in the metadata partition as a client, before any peer had admitted it. Each new process imports those records.

## Fix

A process registers only once it exchanges pings with a peer.

## Test

`TestCloneThatNoPeerHasAdmittedDoesNotSupersedeOriginal` fails without the fix.
