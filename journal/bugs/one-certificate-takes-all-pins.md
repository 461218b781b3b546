# One certificate could take all pins of a partition

**Found by** reading. It was a known issue without a test.

**How it showed.** A `reader` opened 1,024 snapshots with a long timeout. Every other snapshot and scan of that partition was refused as overloaded.

**Cause.** The limit counted all pins together.

**First fix.** The leader records in memory which certificate has created or renewed each pin. Beyond 1,024 pins, it accepts up to 256 more from certificates that have fewer than 16. Pending renewals do not count against that reserve. Nothing changes without TLS.

**Cost.** A state record can have 1,280 pins. With TLS, a leader keeps a map entry per pin, and at the limit each new pin walks all of them.

**Tests.** `TestCertificateWithAllPinsDoesNotBlockOthers` and `TestGatewayCallerWithAllPinsDoesNotBlockDirectClients` failed before. `TestReserveIsBoundedPerCertificateAndInTotal` covers the bounds.

**Two cases remained.** A gateway pinned with its node's certificate, so its callers blocked each other and the nodes' own snapshots. A new leader did not know the owners of earlier pins, and granted each certificate 16 more.

**Second fix.** A pin stores a hash of its owner's certificate, which replaces the leader's map. The receiving node sets `Request.pin_owner_id`, and accepts another value only from a node, whose gateway passes its caller's. Format version 4 keeps the field as an unknown one and applies the entry alike, so no activation is needed. Its leaders have no reserve, and the callers of its gateways count as that node. A pin takes 9 bytes more with TLS.

**Its tests.** `TestGatewayCallerWithAllPinsDoesNotBlockOtherGatewayCallers` and `TestLeaderChangesDoNotLetOneCertificateExhaustReserve` were the expected failures. `TestClientCannotChooseOwnerOfItsPins` covers a forged owner.

**Rejected.** A count in the gateway misses the snapshots that are opened or closed through another one, and is not per partition. A tag in the snapshot ID would shorten the secret that protects a snapshot from being closed by others. A client per certificate in each gateway multiplies connections and route caches.
