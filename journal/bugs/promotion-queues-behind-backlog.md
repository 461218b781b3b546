# A returning replica's promotion queued behind its node's backlog

**Found by** the simulator's seeds, of which 2% showed it.

**Symptom.** On a slow link, the replica became a voter up to 100 ms late. Another failure in that time stops its partition.

**Cause.** The partitions that were promoted first began their catch-up, and the recovery replies of the others share that connection.

**Fix.** The leaders send a lagging voter no entries for 100 ms after its return from the dead, unless a quorum or a switch needs it.

**Rejected, by reasoning.** On the control connection, a reply could overtake appends, which the model of the recovery does not cover.

**Cost.** A catch-up starts 100 to 200 ms later. The fix does not help where the recovery takes longer than that, as between distant regions.

**Test.** `TestPromotionDoesNotQueueBehindBacklog`. All of 2,000 seeds passed once.
