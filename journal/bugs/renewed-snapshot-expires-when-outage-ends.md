# A backup that starts in a long outage can fail when the outage ends

**Open.** Found by a model tester, on real processes.

## Symptom

A renewed snapshot opened during an outage that outlasted its timeout. It waited, and then failed as expired.

## Cause

By reading: no renewal extends `snapshotCut.expiryTime`. If the survey reaches a returned partition before the client's pin does,
the coordinator reports the snapshot as expired.

## Fix to try

None was tried. Restarting that time with each pin is not enough: a resend looks like a renewal, so a snapshot without renewal
might then never learn that one of its pins has expired.
