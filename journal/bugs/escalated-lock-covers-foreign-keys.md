# A restricted certificate's escalated lock blocked other keys

**Found** earlier, and listed as a known issue.

**Symptom.** A transaction that read 1 MiB of keys under two prefixes blocked the writers of all keys between them, for which its certificate had no right.

**Cause.** Escalation replaced the locks by one range from the first key to the last.

**Fix.** The node that authorizes a statement, or the gateway, adds the keys at which the certificate's rights change. The leader escalates to one range between each two of them. If long keys make those ranges too large, it extends them to the boundaries, which a certificate's size bounds.

**Rejected.** Dividing the range at the gaps with the shortest common prefixes needs no field, but keys under one short prefix can use up any number of gaps. The leader's own connection does not know the certificate of a gateway's caller.

**Cost.** An optional field of the header, which a node of format version 4 ignores. A gateway sends the boundaries with each statement of a restricted caller.

**Tests.** `TestEscalatedLocksSpareKeyBetweenPrefixes` replaces the expected failure. `TestCoversExtendOnlyToTheirBoundariesBeforeTheyMerge`, `TestEscalationKeepsAllLocksWithAnyBoundaries`.
