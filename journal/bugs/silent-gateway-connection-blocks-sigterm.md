# A silent connection to the gateway delayed SIGTERM

Found by a model tester, on real processes.

## Symptom

With one TCP connection that had not completed its handshake, a node exited 119.5 s after SIGTERM.

## Cause

Both ways to stop a gRPC server wait for such connections, and neither closes them.

## Fix

The gateway closes all its connections itself at the end of the grace period. A shorter timeout for handshakes would only have
shortened the delay.

## Cost

None.

## Tests

`TestStopDoesNotWaitForAHandshake` fails without the fix.
