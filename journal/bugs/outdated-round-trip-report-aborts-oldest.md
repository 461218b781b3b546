# A client reported a delay that had ended, and a younger transaction aborted its oldest one

**Found by** a model tester. It was a regression from [the report of a client's round trip](slow-client-with-few-transactions-per-node-holds-keys.md).

**Symptom.** A client had a round trip of 600 ms under load, and was then idle. 15 s after the delay had ended, its first transaction yielded its lock to a younger one.

**Cause.** Only a later response lowered the reported round trip, so the first requests after any idle period carried the old one.

**Fix.** The report ends one round trip and 2 s after the last probe or slow response. Only a probe starts it again, since a slow response may have waited for a lock.

**Cost.** A slow client that pauses for that long reports nothing until its next probe. A client whose delay ends during a shorter pause still reports it until its first response.

**Test.** `TestClientThatWasSlowBeforeIdlePeriodKeepsItsLocks`.
