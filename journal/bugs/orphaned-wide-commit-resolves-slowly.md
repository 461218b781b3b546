# A dead client's wide commits stayed prepared for up to 20 s

**Found by** a model tester. The [budget of resolution rounds](wide-prepared-transaction-probe-storm.md) had caused it.

**How it showed.** A client was killed during three to five commits on 1,000 partitions, whose home had not prepared.
The participants stayed prepared for 9 to 20 s, and a scan waited 6 to 9 s.

**Cause.** The budget assumes that the home announces the outcome. A home without a prepare record does not know the
participants, so each had to ask, at 128 rounds per second and loop.

**Fix.** Once a budgeted round finds an outcome, all participants of that transaction on the loop ask at once. That costs
one query each, and none while the transaction is undecided.

**Test.** `TestWideCommitsThatMissTheirHomeEndAfterAbandonedDelay` in the simulator. In one run of the reproduction,
the participants stayed prepared for 3.2 s, and the scan waited 2.7 s.
