# `node decommission` did not say what it waited for

Found by a model tester, on real processes.

**Symptom.** Beside a paused node, the command printed nothing for 45 s, and with `--timeout` only `context deadline exceeded`.

**Cause.** A move does not end while a replica that stays is unreachable, and the command read only the membership.

**Fix.** It reports its progress like the other long commands: the replicas that are left, the nodes that are unreachable or have a fault, and the partitions without a leader. That costs one survey per 5 s.

**Test.** `TestDecommissionNamesNodeThatDelaysIt` gets no line without the fix.
