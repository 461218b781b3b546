# A replaced authority's list revoked a certificate of its successor

**Found by** a model tester, by reading. It was reproduced in a unit test, not on processes.

**How it showed.** A certificate was refused as revoked if a list of an earlier authority with the same name had its serial number. That takes another tool's sequential numbers: those of `cert create` are random, and so is its default authority name.

**Cause.** Entries were matched by issuer name and serial number alone. `cert revoke` also merged every list with its authority's name into its own.

**Fix.** A list does not apply if the issuer's key has not signed it, and it is older than both the issuer and the certificate. `cert revoke` keeps such a list separate.

Matching by key alone was rejected, since it would restore revoked certificates. Released versions have merged a predecessor's entries into the successor's list, and RFC 5280 lets an authority revoke its old key's certificates with the new key.

**Still open.** A list that the predecessor issues after its successor's creation applies by name, as does the successor's list to the predecessor's certificates. Either refuses too much, never too little. The manual asks for distinct serial numbers.

**Cost.** One signature check for each handshake of a certificate that an older list names.

**Test.** `TestListOfReplacedAuthorityDoesNotRevokeCertificateOfSuccessor` failed without the fix.
