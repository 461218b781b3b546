# Closing the day lacked the timestamps of some payments

- **Found by:** a model tester, who followed the manual.
- **Symptom:** the recipe assigns a payment to its day by the commit timestamp. `Client.Apply` returned none, and no interface returned one after an unknown outcome.
- **Cause:** the home's outcome has it, but the clients dropped it.
- **Fix:** `ApplyWithTimestamp`, `GetStatusWithTimestamp` and `InspectWithTimestamp` in Go, `GetStatusResponse.timestamp`, `getCommitTimestamp` in Java, and `timestamp` in `txn status`. Existing signatures are unchanged, and the nodes need no upgrade for Go.
- **Cost:** none.
- **Test:** `TestEndOfDayRecipeHasPaymentsByTheirQueriedTimestamps` runs the manual's script, and `statusQueryReturnsCommitTimestamp` covers Java.
