# A revocation list without a key ID was matched to a later authority

- **Found by:** reading.
- **Symptom:** after an authority was replaced by one with the same name, its list failed the reload as damaged.
- **Fix:** such a list does not match an authority that became valid after the list's date.
- **Still open:** a list from after that time. Its signature fails under the only authority with its name, exactly as that of a damaged list does. Accepting both would let damage silently end a revocation, so both are refused.
- **Test:** `TestRevocationListWithoutKeyIDIsNotMatchedToLaterAuthority`, and the expected failure `TestKnownIssueRevocationListWithoutKeyIDIsMatchedByName`.
