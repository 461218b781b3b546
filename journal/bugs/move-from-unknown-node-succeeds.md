# A move from an unknown node succeeded

**Found by** a model tester.

**Symptom.** `partition move --from 99 --to VOTER` exited with 0.

**Cause.** The leader takes a source without a replica for the repetition of a completed move.

**Fix.** The command refuses a source that is no member. With a member it still succeeds, since a move can be repeated.

**Cost.** One request per command.

**Test.** `TestMoveRefusesSourceThatIsNoMember` in `e2e`.
