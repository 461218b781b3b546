# A client's wrong clock decided its lock conflicts

**Found by** a model tester, by reading `Client.Begin`.

**Symptom.** In the simulator, a client whose clock was a minute ahead queued behind every later payment, and one that was a minute behind passed every earlier one.

**Cause.** A transaction's age was its client's wall time.

**Fix.** A leader adds its clamped time to the response to a first request whose age is over 300 ms from it. The Go client, and so the gateway, then corrects its ages by the smallest offset that fits that time and the call's duration. A rerun's age is corrected too.

**Rejected.**
- A leader cannot correct the age itself. Two leaders would order two transactions differently, and their deadlock would have no older waiter.
- Commit timestamps need no new field, but a partition's clock can be far ahead for good.

**Cost.** One clock read per first request, and a new optional field of the response. A client's first transaction, and all of a released client's, still use its own clock.

**Test.** `TestConflictsAreFairBetweenClientsWithWrongClocks`.
