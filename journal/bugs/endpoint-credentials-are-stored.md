# Credentials in an S3 endpoint were stored and logged

**Found by** a model tester, by reading.

**Cause.** Only the destination's own user name was refused. `?endpoint=https://KEY:SECRET@HOST`, or the same in `AWS_ENDPOINT_URL`, became part of the archive's record, and so of the status, the log and the audit log. The error for a malformed endpoint repeated it too.

**Fix.** An endpoint with a user, query or fragment is refused, by an error that does not repeat it. The coordinator removes the credentials from a record that an earlier command has stored. No request ever used them.

**Cost.** Scripts that pass such an endpoint must omit the credentials.

**Tests.** `TestCredentialsInEndpointAreRefusedAndNotRepeated` and `TestStoredCredentialsAreOmitted`.
