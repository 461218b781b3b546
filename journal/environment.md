# Ordinary infrastructure

Each fault below had a reproduction or a report. The fixes are by kind.

## Names and addresses

- **Several addresses.** `net.Dialer` gives each address at least 2 s and stops at the first TCP connection, so a silent first address took a peer's whole 700 ms, and a refused handshake ended the search. The transport now races whole handshakes, 200 ms apart. Those of peers run one at a time: two that succeed reach the same node, and the later would replace the connection that the dialer keeps.
- **Lookups inside timeouts.** Callers have their own timeouts of 0.7 to 2 s, and a dead first name server takes 5 s. Passing resolved addresses through every caller was rejected. Instead a lookup outlives its caller, and a dial waits 100 ms for it before it uses the previous result. Every caller that repeats therefore succeeds. A command that makes only one attempt can still time out on its first lookup.
- **The node's own address.** Internal clients dial a second listener on loopback in place of the advertised address, which remains the name for TLS. The first attempt dialed the main listener. That suits NAT, but not a firewall in front of a listener on one address, so the reproduction still failed. An in-process connection would save a socket, but is a second request path.

## File systems

- **Inodes.** A separate state would have needed its own thresholds everywhere. A free inode counts for at most 16 MiB instead, so the existing reserve logic applies. That factor exceeds the 4 MiB per inode of ext4's `largefile4`, so an ordinary volume reports its true free space.
- **Quotas** do not show in `statfs`. A write that really fails makes the disk full for 2 s. A job that the engine's own check refuses does not, since a large compaction can be refused on a disk with room for writes. No real quota was tried.
- **`EINTR`** is repeated in one wrapper of the file system. No other error of a sync is.

## Commands

- `scan --output json` streams, with `rows` before `ok`, so a failure after some rows still gives one JSON document.
- `txn list` first asks the cached leaders for 500 ms, and only then surveys the nodes, which takes 2 s beside a paused one.
- A split-key line that begins with `#` is refused rather than skipped. Skipping it would silently drop a key of a file that was valid before.
