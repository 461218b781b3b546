# A restored cluster refused its own transactions after five resumptions

**Found by** a reading of the code. A simulator test then showed it.

**Symptom.** While the restore's boundary was in the future, every transaction on several partitions aborted if its home had been resumed more than four times. No answer was wrong.

**Cause.** An ID's tag depends on its home's resumption count, and another participant tried only the counts up to four. A constant kept its answer `expired` final, although no record backed it.

**Fix.** A participant tries the counts up to that in its directory. Its verdict can therefore change, so it only refuses a statement or commit by it. A status query gets a logged refusal, as for any other transaction.

**Cost.** Under such a boundary, a participant aborts these transactions until gossip has brought it the resumption.

**Test.** `TestRestoredClusterCommitsAfterManyResumptions` fails without the fix.
