# A cancellation by a command of format version 2 does not keep the node

Open. No fix was attempted, for lack of time.

- **Found by:** a model tester.
- **Symptom:** `node decommission --cancel` succeeds while `RequestLeave` is in flight, and the node is removed regardless. It is empty, so no data is lost.
- **Cause, by reading:** that command ignores `Member.is_leaving` and makes the member active. `removeNode` then writes `REMOVED`.
- **Fix to try:** let the metadata leader refuse a membership in which a member with `is_leaving` is active.
- **Test:** `e2e/knownissues/testdata/released-cancel-removes-node`, expected to fail.
