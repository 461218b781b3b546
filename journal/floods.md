# Floods of every request type

## Problem

Missing limits were found one request type at a time. The fuzzers send every type, but too few of one to fill a queue.

## Design

`TestFloodOfEachRequestTypeLeavesNodesServing` and `TestFloodOfEachGatewayCallLeavesNodesServing` flood three real nodes with one type after another, with five certificates at once: each role, and a restricted one. They fail for a body, a declaration or a method without a flood, and for a flood that is refused as invalid.

- A flood lasts until another client has paid and scanned twice on the same partition, so no limit is a latency. The only deadline is a minute.
- Most requests are padded to just below the size that a node meters, so a queue of them shows in the memory within a second.
- Some connections read nothing, and some go to a follower. One key is locked, one row has 1 MiB, and the catalog of feeds has 512 KiB.
- A watcher ends the flood once a node has 1,200 resident MiB, the cap with which the finds below were made. It was 1,500 for a while, since the flood of whole catalogs came within 10% of it. That flood is now lighter. The manual allows more than either: 64 MiB of cache, 384 MiB of a node's quotas and 640 MiB of its gateway's, before the collector's share and 4 GiB for transactions. `-flood.duration` lengthens the floods.

## Finds

- [Listings and catalogs](bugs/listings-and-catalogs-have-no-bound.md), [waiting reads](bugs/deferred-reads-have-no-byte-limit.md), and [requests to a node](bugs/node-requests-miss-their-backlog.md).
- 20 s of `UpdateFeed`, about 100 MB of entries per second, took a node to 2,437 MiB. Its heap had the entries that it retained for a lagging follower, faster than it could save them. That was fixed apart from these tests.

## Not covered

- An administrator's requests have parameters that change nothing, so most are refused by their handler. A restore's reads have no reservation, but need a fence that would stop the other client.
- `SyncFeeds` sends one feed. With the whole catalog, its flood wrote hundreds of megabytes on each node.
- The pins use 256 IDs. With 1,024, any role reaches the documented limit of open snapshots, and other clients' scans of that partition are refused.
- 2,560 concurrent gateway reads of a 1 MiB row got no answer in 5 s, and 1,366 in 15 s, while half of their connections read nothing. Payments were not delayed. [The cause](bugs/repeated-gateway-reads-wait-behind-first-ones.md) is known, and not fixed.
