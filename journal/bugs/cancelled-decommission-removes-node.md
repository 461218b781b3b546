# A node was removed after a successful cancellation

**Found by** a model tester.

**Symptom.** `node decommission --cancel` exited with 0, and the node was removed seconds later.

**Cause.** The controller told the node to leave by the membership from the start of its round.

**Fix.** It first commits `Member.is_leaving`, after which a cancellation is refused. The command of an earlier build ignores that field.

**Rejected.** An earlier build would take a new member state for an active member.

**Cost.** One more update of the metadata per removal.

**Test.** `TestSuccessfulCancellationKeepsMember` in the simulator.
