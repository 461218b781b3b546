# The hardware limit of a payment

Calculated, not measured, except where a figure says so. The machine is a 2.6 GHz AMD EPYC virtual machine. Its
load from memory takes 150 to 350 ns with nested paging, as inferred from profiles, and a 4 KiB read from the page
cache 4 to 5 µs.

A standard payment writes two accounts of 130 bytes and a ledger row of 255, on each of three replicas. Its leader
reads three keys, one of which is absent. With 40 million accounts, the payer is never in the CPU's cache.

| Per payment, all replicas, at batches of 64 | Count | µs |
|---|--:|--:|
| Dependent loads from memory: 2 for each of 3 reads, and 1 for each of 9 writes | 15 | 3.8 |
| Bytes copied, at 5 GB/s: 515 through four sockets, three logs, three memtables and their flushes | 10 KB | 2 |
| Rewrites of rows, so that a key is found in a bounded number of files: 300 bytes, twice, on each replica | 1.8 KB | 2 |
| Instructions to decode, lock and apply, 2,000 for each of 9 writes | 18,000 | 3.5 |
| System calls: 20 sends, receives and wake-ups of 5 µs and 3 syncs of 120 µs, shared by the batch | 0.4 | 7 |
| **With all accounts in memory** | | **18** |
| Reads of 1.5 rows from the page cache instead | 1.5 | 7 |
| **Otherwise** | | **25** |

That is 40,000 to 55,000 payments per core-second, a little above the 32,000 measured for TigerBeetle. A replica's
disk must take about 600 bytes of log and 300 bytes of rows, plus their rewrites: 1.5 KB.

Bandwidth is no limit: 150,000 payments/s move 1.5 GB/s through memory. **The limit is the latency of memory**, so a
design should be judged by its dependent loads. A skip list of a million keys has about 25 for each read and write,
and each table that Pebble's `Get` opens about 10. [storage-cost.md](storage-cost.md) follows that.

At 250 payments/s per node nothing is batched, and the syncs and wake-ups alone cost about 0.9 ms.
