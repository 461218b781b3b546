# Refuted: the check before a drain ignores a joint removal

A model tester's lead from reading the code: `findDrainRefusal` looks at the replicas that stay after a move, but not at those that stay after a `Resize`.

A joint removal begins with its joint quorum, in which `CanAcknowledge` already needs two of the three staying voters. Afterwards they are the only voters.
The first condition of `findDrainRefusal` thus covers each step. This was refuted by reading only. A drain that is accepted just before the removal is
logged is left to the controller, which removes replicas only while most of the staying ones are undrained in its last observation.
