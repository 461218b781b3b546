# Calls that timed out leaked the quota of a gateway connection

Found by a model tester, on real processes.

## Symptom

About one in 1,300 timeouts of calls with a large result kept its reservation. Once the 32 MiB of the connection were gone, each
large result hung.

## Cause

The reservation ended when gRPC freed the buffer. gRPC 1.85 drops a message without freeing it if its stream was closed just
before it was queued.

## Fix

A handler of the statistics of gRPC runs directly after a message is queued, and before a normal end cancels the call. It
releases the reservation if the call has ended by then. A finalizer on the buffer was rejected, since an idle node collects
garbage only every 2 minutes.

## Cost

gRPC allocates a few statistics events for each gateway call.

## Tests

`TestCallThatIsCancelledDuringItsResponseReturnsItsQuota` forces that order, and fails without the fix.
