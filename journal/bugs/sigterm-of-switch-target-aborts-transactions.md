# SIGTERM to the target of a switch aborted its transactions

**Found by** a model tester, on real processes.

**Symptom.** A node without leaders got SIGTERM just after another had sealed a switch to it. It exited after 250 ms, and all 100 idle transactions aborted.

**Cause.** The node still campaigned, and its first entry consumed the handoff. The drain did not count leaders again after its grace period.

**Fix.** A stopping node ignores `TakeOver`, so the old leader forces an election among the others. The drain counts candidates as leaders, and ends only after a whole grace period without work. Taking the leadership and handing it on was rejected, since a request just before the exit would still race with it.

**Cost.** That partition pauses until the target exits or the switch times out, after about 400 ms.

**Tests.** `TestStoppingSwitchTargetKeepsOpenTransactions` in the simulator.
