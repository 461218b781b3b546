# Writes during the copy made the seal unbounded

**Found by** a model tester, on real processes.

**Symptom.** Clients opened 4,500 large transactions during a drain. Payments waited for 4 s, or the node stalled and all transactions aborted.

**Cause.** The copy ended after twice its initial size. Only statements on copied contexts were limited, and by their old size.

**Fix.** The manager counts the actual size of all contexts that have changed and await their export. Statements wait while their class is over its limit, and the copy exports those contexts in turn with the others. A fixed budget per switch was rejected, since new transactions would then wait for the whole copy.

**Cost.** During a copy, statements proceed at up to half of its rate, and it can take twice as long. Outside a handoff, each change of a context tests one flag.

**Tests.** `TestTransactionsOpenedDuringCopyDoNotEnlargeSeal` in the simulator.
