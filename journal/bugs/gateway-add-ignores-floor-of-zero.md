# A gateway `ADD` ignored an explicit floor of 0

Found by a model tester, on real processes.

**Symptom.** `{kind: ADD, delta: -130, floor: 0}` took a balance from 100 to -30. Every other floor was refused with that kind.

**Cause.** `floor` and `ceiling` had no explicit presence, so a caller's library did not transmit a 0.

**Fix.** Each is the only field of a `oneof`, and the gateway refuses one that is present and unused. The encoding of all other requests is unchanged. The label `optional` was tried first, but the `protoc` of Debian's `python3-grpc-tools` refuses it.

**Cost.** A caller gets the check only with regenerated stubs, since earlier ones omit the 0. Go programs that import `api/gateway` set the two fields through wrapper types.

**Test.** `TestGatewayRefusesUnusedBoundOfZero` in `e2e`.
