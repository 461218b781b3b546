# Access control

## Problem

At 702112f any application certificate could rewrite any balance, no certificate could be revoked, and no log named who drained a node. A certificate was checked only in the handshake: `TestExpiryEnds*` showed client, gateway, HTTP and peer connections all outliving it. `x509.CertPool` skipped a damaged authority silently, and a byte order mark made a PEM file unreadable.

## Ending connections

One registry holds every connection's verified chains. Expiry, revocation and the removal of an authority are the same check, run at each whole second and after each reload.

- A check per request would cost a clock read on the hot path, and would miss idle streams.
- A timer per connection would miss a step of the wall clock.
- A peer takes a closed control connection for a crash. A node therefore redials by itself after a renewal, instead of letting its peers close at the old expiry. Payments without any retry pass a renewal and a replacement of the authority.

Revocation is a standard CRL beside `ca.crt`. A list in the metadata partition would need no copying, but would fail without a quorum, and would let a leaked `admin` certificate edit it. Authorities of 702112f lack the key usage `cRLSign`, so nodes check only the signature.

Parsing each authority finds a lost line. A changed character usually parses, so a self-signed authority's signature is checked too.

## Prefixes in the certificate

They are URI subject alternative names, which OpenSSL writes with one option. An earlier node would ignore those, so the organizational unit changes to `restricted-ROLE`, which it refuses. A critical extension would do the same, but Go's TLS would refuse it on new nodes too. An issuer that drops the URIs produces a refused certificate.

A scan beyond the prefixes is denied. Filtering would return a wrong sum silently.

## Who owns a transaction

`Finish`, `Release`, `KeepAlive` and `Status` name no key, yet they commit, abort or reveal a transaction. IDs appear in logs and errors, so they are no secret.

| Option | Result |
|---|---|
| Store the owner in each context | It would also be needed in handoffs, prepare records and outcomes, and a partition without a context could not tell who may create one or log an abort. Not built |
| Take 24 of the ID's 40 random bits for an owner tag | By estimate, at 100,000 transactions a second on 100 partitions, two IDs would collide every two weeks. Not built |
| Let the node map a restricted caller's IDs to others | An operator's `txn status` of the caller's ID would answer `aborted` for a commit. Not built |
| **Put a 31-bit hash of the name above the home partition's 33 bits** | Chosen. The check needs no state, and the ID keeps its random bits |

702112f would read the tag as part of the home, so nodes refuse restricted certificates until format version 4 is active. Outcome blocks stored `HomePartitionID()`, which would have dropped the tag and so lost the outcome. They now store all 8 bytes, and the property test of outcomes fails without that. With a tag forced into every client's IDs, the simulator's commit, handoff, snapshot, recovery and seed tests pass (planted bugs were skipped).

`BenchmarkAuthorizeCommit` checks a commit with three Adds. Three runs:

| Certificate | Time | Allocations |
|---|---|---|
| Unrestricted | 10.5, 10.5, 11.2 ns | 0 |
| Restricted | 178, 193, 211 ns | 1 |

## Floods of denials

The audit log has a rotated file for each kind of record, so denials cannot displace a drain. Its limit is per certificate, so one caller's flood does not hide another's denial.

The first guess was that this suffices, because a denial is cheap. It was wrong: a denial formats an error and passes no admission. Three nodes and the driver shared four CPUs. One connection per node sent reads in windows of 256, beside one closed loop of payments. Each figure is a run of 2 s; steal time was not recorded.

| Flood | Requests per second | Median payment, ms | p99, ms |
|---|---|---|---|
| None | | 1.2, 1.2, 1.3 | 5.7, 3.3, 4.4 |
| Permitted reads | 403,000 to 443,000 | 3.0, 3.4, 2.9 | 9.5, 9.1, 8.1 |
| Denied reads | 214,000 to 220,000 | 4.8, 4.8, 4.2 | 13.1, 14.8, 10.9 |
| None, with the throttle | | 1.2, 1.0, 1.0 | 5.0, 3.2, 3.4 |
| Denied reads, with the throttle | 4,500 | 1.1, 1.0, 0.9 | 4.7, 5.1, 2.5 |

The throttle pauses a connection beyond 1,000 denials a second. The 1.3 million unthrottled denials left 28 KB in node 1's log. The gateway has no such throttle, since a paused call would hold memory that other callers need; its floods were not measured.
