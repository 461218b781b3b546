# A demoted leader could panic in the membership planner

- **Found by:** Comparing `partition/membership` with the code before its extraction. No release has the bug. A unit test reproduces the panic; the interleaving below comes from reading.
- **Cause:** `Progress.Followers` omits the leader, and a tick looked up every learner in it. A leader with an exhausted disk can demote itself. It normally loses its role in the same turn, but under a snapshot's pin a load of rows defers Raft's output. A tick in between indexed the list with -1. The earlier code created an empty follower instead.
- **Fix:** `PlanChange` plans nothing for a leader that is no voter.
- **Test:** `TestPlanChange/leader_that_has_applied_its_own_demotion`.
