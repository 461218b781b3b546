# Two statements with a malformed unknown field crashed the leader's node

**Found by** a model tester. An application sent two scan statements with one sequence number, whose ranges held
different unknown groups with a wrong end tag. The node panicked, and the same requests crashed the next leader.

**Cause.** The generated decoder keeps unknown fields that package `protowire` rejects. `preparePage` and
`handleTransactional` pass a client's messages to `proto.Equal`, which assumes well-formed ones.

**Fix.** `wirescan.MeasureOverhead` parses every field of a client's request, at any depth, before it is decoded. A
malformed one closes the connection, like any other frame that cannot be decoded. Comparing the known fields at the two
call sites was rejected without a trial: each later use of reflection would need the same care. Well-formed unknown
fields stay allowed, since a newer client may send them.

**Cost.** One more pass over the fields of each request, without allocations. It is on the payment path.

**Test.** `TestMalformedUnknownFieldClosesOnlyItsConnection` in `internal/server`.
