# The return of an omitted voter reported no divergence if two logs met at one position

A lead from [reading the comparison](../five-voters-and-two-old-disks.md), reproduced in the simulator.

## Symptom

Two of five disks were rolled back undetectably while node 1 was away. Node 1 had applied its commits up to the index at which the new leader, in the same term, logged its first entry.
After one more leader change, node 1 rejoined with other rows, and nothing was reported.

Without that change, the first append contradicted a committed entry, so the first version of the test passed.

## Cause

A history point follows the first entry of its term, so a log that ends at that entry was compared only by index and term.

## Fix

A history point records the partition's clock, and a replica reports its own. The clock never decreases along one log, so a replica that is before a point with a later clock, or
at it with an earlier one, has other commits. An earlier release ignores both fields and no digest covers them, so they need no format version.

A voter that has a commit's entry, but never learned of the commit, still has no evidence: that looks like an entry of a failed leader.

## Test

`TestOmittedVoterReportsDivergenceAtFirstEntryOfTerm` fails without the fix.
