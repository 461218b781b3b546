# A revocation list was matched to its authority by name

**Found by** reading the code, and confirmed on real processes.

**How it showed.**

- An operator revoked a certificate, and replaced the authority by one with the same `--name`. The reload of the last step failed, so the old authority stayed trusted, and the node did not start again. With another name it worked.
- One changed character in the issuer name of `ca.crl` passed a reload with `revoked_count=1`, and the revoked certificate could write again.

**Cause.** The signature was checked against the authorities with the name of the list's issuer. The successor has that name but another key. A damaged name matches no authority, so the list passed as that of an intermediate.

**Fix.** The key ID selects the authority, if both have one. Entries still apply by issuer name, so a damaged key ID loses no revocation.

**What remains, by reading.** Another issuer's list without a key ID is still matched by name.

**Test.** `TestRevocationListIsMatchedToAuthorityByKey`. Both cases failed before the fix.
