# Commits with two tokens combined into half a payment

**Found by** a model tester who tried the fix of [the token of Begin](begin-token-commits-half-after-failover.md).

**How it showed.** A debit was written on a partition other than the home, whose leader was then killed. The caller sent `Commit` with the token of `Begin`, which timed out, and again with the latest token. The credit committed without the debit in 18 to 59 of 300 payments.

**Cause.** The partition prepared the first `Commit` as a new transaction, and answered the second from that record. The digest covered only the operations, so the two looked like copies.

**Fix.** The digest also covers the token's sequence number. Prepare records with different digests abort the transaction. Like the digest, this needs format version 3.

**Test.** `TestCommitsWithDifferentTokensDoNotMix` commits the half payment without the fix. The reproduction passes.
