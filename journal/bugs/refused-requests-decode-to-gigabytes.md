# 32 MB of forbidden requests took 2.5 GB of a node's memory

**Found by** a model tester. A reader sent eight commits of 2 million empty operations to a node, and to a gateway.

**Cause.** The quotas counted encoded bytes, and a request was decoded before any check. An element of 2 bytes becomes
a struct of over 100.

**Fix.** Package `wirescan` counts a request's elements in its encoding.

- Above 262,144, twice what a valid request has, only the ID or token is decoded, and the error names the limit. The
  gateway aborts the transaction, as for every invalid call.
- Below that, a request whose elements take 64 KiB or more waits for a second quota before it is decoded. The count
  alone would not do: 64 requests of 200,000 elements took 2,756 MiB, and take 444 MiB with the quota. With one quota
  for both, requests that hold their encoding could all wait for each other.

The same mistake was in a node that waits for its cluster, which had no quota, and in the gateway's `Scan`, health and
reflection calls, which read up to 4 MiB each without one. The gateway's codec now yields only bytes, so no service can
skip the quota. A request that waits for a lock outlasts these quotas, so its loop counts its decoded operations too.

**Cost.** On the payment path, one more pass over the fields of each request, and in a gateway one more copy of it.
The reproduction's memory grew by 17 MiB on the node's port and 48 MiB in the gateway (one run).

**Tests.** `TestRequestWithTooManyElementsIsRefusedUndecoded`, `TestGatewayCallWithTooManyElementsAbortsUndecoded`,
`TestDecodedRequestsTakeBoundedMemory` and `TestLargeHealthRequestsAreRefused` in `internal/server`.
