# A waiting read preceded all writers whose clock was ahead

**Found by** a model tester, in the fix for [reads that prolonged deadlocks](waiting-read-delays-deadlock-wounds.md).

**Symptom.** With the client's clock 200 ms ahead of a leader's, the median transfer beside 500 scans/s took 0.5 s instead of 1 to 4 ms.

**Cause.** A read started with the leader's time as its priority, which its reviews only lower. It therefore preceded the older transaction of a deadlock, which wounded nobody until the read yielded.

**Fix.** A read starts `MaxPriorityOffset` later, and its first review, on arrival, moves it to just behind its youngest holder. Clients correct larger offsets, except those of format version 4. The median transfer now takes 1 ms, and the slowest 51 ms.

**Cost.** If a read is first blocked after its arrival, younger writers can pass it until its next review, at most 25 ms later.

**Test.** `TestWriterOlderThanHolderPassesWaitingReadIfTheirClockIsAhead`.
