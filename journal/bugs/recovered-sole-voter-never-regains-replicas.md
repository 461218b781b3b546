# A resumed partition stayed at one copy

**Found by** a model tester, on real processes.

**Symptom.** After two of three machines were lost and the partitions resumed, new nodes got no replicas. `node decommission` waited for ever, and no command gave a reason.

**Cause.** A sole voter added a replica only at one of its `--join` addresses, which were those of the lost nodes. The reason was shown only if `--join` was absent.

**Fix.** The rule exists so that a sole founder with an old disk finds its later voters. A resumed partition with learners asks those instead, and each either knows of later voters or never answers. It is therefore exempt. Where the rule still applies, the status names it whenever no live node is in `--join`.

**Cost.** None.

**Test.** `TestResumedSoleVoterAddsReplicasOnNewNodes` in the simulator.
