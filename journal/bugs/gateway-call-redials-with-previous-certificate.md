# A gateway's running calls redialed with the previous certificate

**Found by** reading the code, and confirmed on real processes.

**How it showed.** A `Commit` waited for a lock while the node's certificate was renewed and the previous one revoked. It then waited until its deadline of 20 s, although the lock was free. Without the revocation it committed.

**Cause.** After a reload, the gateway's running calls stay on the previous client, which kept the previous certificate. The revocation closed its connections, and the nodes refused each new one.

**Fix.** Every dialer of a node presents the current certificate.

**What remains, by reading.** That client keeps its trusted authorities, so a call that lasts through all three steps of an authority's replacement still waits until its deadline.

**Test.** `TestGatewayCallOutlastsPreviousNodeCertificate` failed before the fix.
