# One certificate could take all pins of a partition

**Found by** reading. It was a known issue without a test.

**How it showed.** A `reader` opened 1,024 snapshots with a long timeout. Every other snapshot and scan of that partition was refused as overloaded.

**Cause.** The limit counted all pins together.

**Fix, in part.** The leader records in memory which certificate has created or renewed each pin. Beyond 1,024 pins, it accepts up to 256 more from certificates that have fewer than 16. Pending renewals do not count against that reserve. Nothing changes without TLS.

**Cost.** A state record can have 1,280 pins. With TLS, a leader keeps a map entry per pin, and at the limit each new pin walks all of them.

**Tests.** `TestCertificateWithAllPinsDoesNotBlockOthers` and `TestGatewayCallerWithAllPinsDoesNotBlockDirectClients` failed before. `TestReserveIsBoundedPerCertificateAndInTotal` covers the bounds.

**Still open.**

| Case | What a fix needs | Test |
|---|---|---|
| A gateway pins with its node's certificate, so gateway callers can block each other and the nodes' own snapshots | The caller's identity in the pin request | `TestKnownIssueGatewayCallerWithAllPinsBlocksOtherGatewayCallers` |
| A new leader does not know the owners of pins that nobody renews, and grants each certificate 16 more | The owner in the stored pin | `TestKnownIssueLeaderChangesLetOneCertificateExhaustReserve` |

**Rejected.** A count in the gateway misses the snapshots that are opened or closed through another one, and is not per partition. A tag in the snapshot ID would shorten the secret that protects a snapshot from being closed by others. A client per certificate in each gateway multiplies connections and route caches.
