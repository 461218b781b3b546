# The backlog of a long stall waited behind new calls, and its queries stopped the commits

**Found by** a model tester, as the remainder of [a crash during a catch-up](../second-crash.md).

**Symptom.** At 60% of the capacity, a stall of 1 to 2 s delayed payments by 10 to 20 s, and sometimes refused thousands.

**Cause.** A trace of the simulator showed three.

1. The sweep started a round for each transaction that had been prepared for 500 ms, as all were that had waited for the stall. Those queries precede the clients' outcomes on the loop, so each sweep found more. About 400 transactions
   caused 4,000 calls, and nothing committed for 8 s.
2. A new leader that did not serve yet parked requests outside the window, so the loop granted permits to the whole backlog.
3. Stale calls lost their precedence beyond 1 s of work. The node that took over the leaders saw only a planned switch, and reported a lasting overload after 1.5 s.

**Fix.**

1. A transaction that nothing awaits, and whose client has its lease, gets its first round after 2 s.
2. Granted requests count while a takeover parks them, as in a switch.
3. Stale calls precede the others until they outgrow the backlog of their pause by 1 s of work. A backlog that shrinks does not count towards a lasting overload.

| Simulator, stall of 2.2 s | Slowest payment, s |
|---|---|
| Before | 9 to 25, with up to 630 refused |
| 1 alone | 8 to 11 |
| 2 alone | 9 to 13, with up to 418 refused |
| All three, ten seeds | 4.7 to 5.8, with none refused |

On an idle 32-core machine, b76e0171 alternated four times with a00ab580, which also has other changes. No payment failed.

| | b76e0171 | a00ab580 |
|---|---|---|
| A crash during a catch-up, one-core nodes at 60%: slowest payment, s | 9.8, 10.0, 3.5, 6.6 | 4.1, 4.3, 3.4, **7.7** |
| A pause of 2 s, 3,000 clients at 80% of the remaining capacity: slowest payment, ms | 713, 709, 631, 1,041 | **1,010, 1,438, 1,020**, 707 |
| Saturated payments per server core-second | 12,189, 12,272, 13,203, 12,726 | 12,747, 12,373, 12,132, 12,057 |

A second comparison of the pause, with b5994542 just before these changes, did not attribute its rise to them. In the two least disturbed rounds, that build took 826 to 1,840 ms and this one 676 to 978.
The host then withheld several CPUs, which overloaded the nodes. Two of six runs of this build failed 23 and 7,856 payments, as did variants without any one of the three changes. None of nine runs of b5994542
did, but six of those had measured half the capacity or less. That difference was not traced. In the simulator, a pause with nodes that are 1.3 or 1.7 times slower for 6 s
gave both builds similar latencies with 1, 100 and 300 clients, and refusals in 4 of 24 runs of this one and 3 of the other.

**What did not help.** Skipping rounds only while the loop's queue is delayed, since the first sweep precedes that. Giving fresh calls one turn in 16 instead of 4 gained 0.4 s.
The same precedence after each split or transfer of a hot range left its slowest payment at 12 s: that backlog is from an excess, and the load stays near the capacity.

**Cost.** In the order of arrival, more payments take over a second: about 800 instead of 500 to 900. A burst near a pause also got precedence, [until that was bounded](burst-before-pause-refuses-steady-payments.md). If a client's outcome is lost or the client
crashes, a prepared transaction that nothing awaits ends up to 1.5 s later, and holds back feeds for that long.

**Test.** `TestBacklogOfCrashDuringCatchUpKeepsItsOrder`.
