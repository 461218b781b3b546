# A delayed drain took effect after its undrain

- **Found by:** a model tester's reading. A simulator test then showed it.
- **Symptom:** a copy of a `Drain` request drained a node after the command had undone it, or had reported its refusal. A late undrain likewise ended a later drain, whose node an operator may be about to stop.
- **Cause:** the request only stated the new setting.
- **Fix:** a node counts its `Drain` requests, and executes only the next one or a copy of the latest. Otherwise it answers with the number that it expects, and a command that is still running repeats its request with that. The count starts at a random number in each process. It first started at 0, and `TestLateCopySeeds` drained a restarted node with an old copy.
- **Cost:** one more round trip per command. The requests of a released command have no number, and are not fenced.
- **Test:** `TestLateDrainRequestHasNoEffect` fails without the fix.
