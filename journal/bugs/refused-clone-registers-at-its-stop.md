# Refuted: a clone that no peer has admitted registers at its stop

A model tester's lead from reading the code: `StoreReceipt` registers a process without the keeper's [wait for a reachable peer](refused-clone-makes-original-restart.md).

It returns earlier unless the receipt has a replica. `DescribeStop` includes only a replica of three voters whose recovery has ended, which needs a peer's reply to this
process. That peer has therefore admitted it. This was refuted by reading only.
