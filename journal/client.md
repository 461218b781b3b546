# Client: routing, commit and rebuild

## Problem

The client decides whether a payment is exactly-once. Its requests can meet a switch, a failover and a split in any order, including in the middle of recovering from one of them. The options below were decided by counterexample, not by measurement; each counterexample is a scripted test in `client` or `internal/router`.

## One state machine for statements, rebuilds and commits

Rounds (send to all participants, wait for all, repair, repeat) were rejected on paper. A participant that waits for a lock would delay another's rebuild, and would hide another's abort while locks stay held. Instead each participant has one request in flight, and one function picks its next: the rest of its replay, else its commit, else its pending statement. A commit with the epoch of a half-rebuilt context is then impossible by construction. A split only divides lists by key, so it needs no separate handling during a rebuild or commit.

## Overlapping routes

A cache can hold a child `[f, m)` and its stale parent `[a, m)`. A transaction that enlisted the child first could then scan the child's keys through a deposed leader of the parent. After the parent's RANGE_CHANGED, that read would belong to neither participant's log, and no rebuild would validate it. The cache therefore trims a parent at the next known start key, and a transaction routes by its own participants before it asks the cache.

## A split during the commit

Sending the divided commit to parent and children at once is safe only if the children inherit the parent's finished markers. The client sends to the children after the parent has voted. That costs one more replication round, for commits that meet a split only, and removes the dependence.

## Digests per row

One digest per page is smaller, but cannot be divided when the partition splits inside the page. The log keeps a SHA-256 per row.

## Keep-alive by session or by transaction

The first version renewed one session per client and partition. A lost rollback was then kept alive by the client's other transactions until its 5-minute timeout, so the client had to repeat every abort's Finish, and settle unknown outcomes in the background. Listing transaction IDs in KeepAlive made both unnecessary. Each renewal is preceded by Locate, because KeepAlive does not reveal a split, and the child's copy of the context would expire.

## Cost

`go test ./client -run '^$' -bench Payment -count 3 -cpu 2`, on a shared AMD EPYC machine, without encoding or I/O: 6,034, 5,758 and 6,071 ns per single-partition payment, with 29 allocations and 3,224 bytes. That is 0.3 cores at 50,000 payments/s, so transactions and requests are not pooled. Only mailboxes are, since each owns a timer and a channel.
