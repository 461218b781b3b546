# A client with a congested link loses an open transaction in a split

**Open.** Found by a model tester, on real processes.

## Symptom

Behind a queue of 4 s on the client's link, a split moved a transaction's key to the child. The transaction, which used `WithoutRebuild`, aborted.

## Cause

By reading: the parent does not forward renewals, and the client needs more than the idle timeout to find the child and renew there.

## Fix to try

None was tried. `KeepAlive` could name its span, and the parent's leader forward it to the children.

## Tests

The script of this name in `e2e/knownissues` fails as expected.
