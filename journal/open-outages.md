# Outages and costs that remain, and leads that were refuted

| Case | Result |
|---|---|
| A change to three replicas removes a dead node's replica alone, and leaves four voters | Refuted as a violation. The dead voter is demoted first, so those four vote before the change too. `TestShrinkageBesideDeadNodeToleratesZonesThatItsStartDoes` checks each later configuration |
| Before format version 5, a change of the count has four voters | Open. Version 4 cannot read a joint quorum for two replicas, and four voters in three zones always have a pair. Refusing the change would take it from clusters that run with `--max-format-version 4` |
| Three demoted replicas cannot replace one of the last two voters | Open. It takes four of five replicas down at once. The running voter has every commit, and could appoint the learners outside the log. If its disk were then rolled back, it would recover from the other old voter, and the two would serve beside the three. [The same fence](clean-stop-model.md) lost a commit in the model of three replicas |
| Exhausted learners that are megabytes behind supply no third copy | Open. Three of five replicas then cannot store the log. A catch-up would take a learner's last space and end its node, and a delete on two disks would break the count of copies |
| A dead node's replacement receives most of its replicas by a second move | Open. Sending all copies to the new node took [2,921 s instead of 231 s](placement.md) in the model, during which each partition lacks a replica. The second moves cost only bandwidth |
| `node drain --zone` refused a zone 15 to 25 s after `node wait` on [600 nodes](full-scale.md) | Not reproduced. In the one run with a recorded reason, a voter was unhealthy on a machine with 70% steal, so the refusal was right. `TestZoneUpgradeOfReleaseToleratesCrashes` requires each drain to succeed right after the wait, on six nodes |
| A reader's scan waits while two majorities cannot reach each other | Open, and not attempted. A client that relays a cut decides how long its barriers delay commits, up to 400 ms each. The role `reader` must not be able to do that, and signed requests would not prevent it |
| 3 of 40 clusters were unhealthy or lacked their reserve 20 s after their full disks had been emptied | The script of those runs was not available. Of 35 new runs on disks of 200 MiB, 34 had caught up and had their reserve within 3 s of the last delete. In 15, another program then took all free space three times, and freed it. One of those took the released reserve too, and a node exited, as the manual says |
