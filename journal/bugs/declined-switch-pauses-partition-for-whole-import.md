# Open: a declined switch pauses its partition for a whole import

**Found by** a model tester who tried the fix of [SIGTERM to a switch's target](sigterm-of-switch-target-aborts-transactions.md).

**How it shows.** The target stops at the seal of 8,000 transactions with 400 locks each. None aborts, but puts wait for 4.9 to 7.4 s.

**Cause.** The old leader wins the next election, and imports the handoff again, since only the target had prebuilt the contexts.

**Not attempted.** It could keep its frozen contexts for that case.
