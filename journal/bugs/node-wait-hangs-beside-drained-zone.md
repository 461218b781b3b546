# `node wait` could wait for the undrain that follows it

A model tester named the first case as a lead. A test of random placements confirmed it, and found the second.

| Case | Cause | Fix |
|---|---|---|
| A change to three replicas, before format version 5, with two of the five in the drained zone | The first removal would have left two drained voters of four, so none was made | The drained one of the two removals goes first |
| A violation that only a drained node can repair, as after a restart that took longer than `--replace-after` | Only growth used a drained node | A repair does too |

`getDrainAllowance` is now the only statement of the rule that drained nodes stay a minority. It can still delay a change while several zones are drained, and `node wait` then names the drained nodes.

`TestPolicyIsReachedWhileOneZoneIsDrained` fails without either fix.
