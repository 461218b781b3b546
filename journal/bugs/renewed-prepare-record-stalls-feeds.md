# A restricted certificate could stall feeds and the archive indefinitely

- **Found by:** a model tester.
- **Symptom:** a certificate with one read prefix prepared an empty transaction on one of two participants, and kept renewing its lease. No feed of that partition advanced, nor did the archive.
- **Cause:** a participant without a record waits for the commit while a renewal names the transaction. Only the client ended those renewals at its deadline.
- **Fix:** the prepared participant stops naming the session once a restricted certificate's record is 4 s old, so the next round forces the outcome. A client can also keep a commit executing by sending changed copies, so after 30 s the round aborts that too. The owner tag in the ID identifies such a certificate, and the age of the record survives switches and failovers.
- **Rejected:** the transaction's timeout as the bound, since the client chooses it, up to a day. The same bounds for all clients would abort the commits of a slow link for ever, and an unrestricted application can write every row anyway.
- **Cost:** a restricted certificate's transaction aborts retryably if its commit reaches one partition over 4 s after another has prepared it, or executes for 30 s longer. It can still delay feeds by that much, repeatedly.
- **Test:** `TestRestrictedCertificateCannotProlongPrepareRecord` fails without the fix.
