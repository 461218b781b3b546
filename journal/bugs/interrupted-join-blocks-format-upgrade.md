# An interrupted join left an unlisted member

**Found by** a model tester.

**Symptom.** The format version was never activated, while `node list` and `diagnose` showed a healthy cluster.

**Cause.** A joining node becomes a member before it adds itself to the directory, which was all that the listings read.

**Fix.** The overview lists the members that the directory lacks as `unreachable`. The role `reader` cannot read the metadata partition, and sees them only in the console.

**Cost.** One read of the metadata partition per overview, if that has a leader.

**Test.** `TestOverviewListsMemberOfInterruptedJoin` in the simulator.
