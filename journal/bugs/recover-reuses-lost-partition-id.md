# A new partition got the ID of a lost one

**Found by** a model tester, by reading. The simulator confirmed it; it was not shown on real processes.

**Symptom.** After a recovery, a new partition had the ID of a lost one, and so answered for the transactions that name that ID. By the code, an ordinary child of a split would report them as aborted. The ID could also have been allocated for a split in progress.

**Cause.** `addUnknownChild` took the highest known ID plus one, without asking the metadata partition. A metadata partition that had lost data continued from the highest known ID too.

**Fix.** The command resumes the metadata partition first, and allocates from it. After each resumption of the metadata partition, allocation continues in a new block of ten million IDs. The block follows from the descriptor's generation, so no interruption can skip that step.

**Cost.** One more request per split. The report shows such a range as `new` until it has its ID.

**Test.** `TestIDOfLostPartitionIsNotReused` in the simulator.
