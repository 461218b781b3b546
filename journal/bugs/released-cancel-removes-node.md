# A cancellation by a command of format version 2 did not keep the node

- **Found by:** a model tester.
- **Symptom:** `node decommission --cancel` succeeded while `RequestLeave` was in flight, and the node was removed regardless. It was empty, so no data was lost.
- **Cause:** that command ignores `Member.is_leaving` and makes the member active. `removeNode` then wrote `REMOVED`.
- **Fix:** the metadata leader refuses a commit that makes a leaving member active. It compares the commit's condition with its value, so a membership that already has such a member can still be updated.
- **Cost:** the leader decodes the membership twice per update. A leader of format version 2 does not check it, which matters only if it takes over during the last step.
- **Test:** `TestMetadataLeaderRefusesCancellationOfLeavingMember` fails without the fix.
