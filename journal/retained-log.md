# Catching up from disk

A node that stayed away for 60 s needed a snapshot of nearly every partition: about 5 GB in 144 to
172 s, for a backlog of about 140 MB ([the earlier figures](absence.md)). Only memory held the log
for an absent replica, and the [archive in Pebble](learner-catch-up.md) began only with a snapshot.

## Options

| Option | Verdict |
|---|---|
| Keep the shared log's segments, and index their records | The starting design. Not built, for the reasons below |
| Keep them, and serve all partitions in one sweep | Not built. It has the same disk costs, and the slowest partition sets the pace of all |
| Start the archive in Pebble at every absence | Not built. Compactions would rewrite the entries, and deleting them frees no space at once |
| Copy the needed entries from memory to flat files | Chosen |

Keeping segments looks free, since the bytes are on the disk already. By reading and calculation it is not:

- A kept segment is not recycled, and each new one is first filled with zeros. That writes more than
  a copy of the entries, because every sync is padded to 4 KiB. During an absence at 4,000 payments/s,
  a node used about 4 MB/s of segments for 2.3 MB/s of entries.
- Of 600 machines, two share about one partition. A segment would keep 150 partitions' records for it.
- That node logged about 800 batches a second, each with records of several partitions. An index
  needs an extent per record, and a cold read an operation per extent.
- The segments also hold overwritten suffixes, resets, and entries that a checkpoint logged again.

The files hold only applied entries, which never change. A page has one term, so the index answers
every query for a term. The cost is that each other replica writes the absent one's entries once more.

## Decisions

**No timer.** A replica keeps what is above the index that all members have. That ends when the absent
replica has caught up or is replaced, and covers a snapshot of any duration. The retention flag, its
deadline and the fourfold memory budget are gone. A dead node that cannot be replaced makes its peers
fill the budget and then overwrite the oldest files, which are of no use to it but do not block a later absence.

**Two new fields in each log record,** which format version 1 ignores. Without the term of the preceding
entry, a restart drops the first entry after a checkpoint, which is just the one that an absent replica
of an idle partition needs. Without the replicated index, every restart would copy its replayed log.

**An idle leader announces the final replicated index.** Otherwise the other follower keeps its pages,
and one page keeps a whole file. Removing any of these three makes one simulator test fail.

**No read-ahead.** I wrote one, and removed it when flow control began to reserve credit
during a read. Other partitions use the link meanwhile. It was not measured.

**32 MiB of entries in memory per node, instead of 96.** `storm` wrote no file, and `large-txn` 0.5 MB per node.

## Figures

One run each, all with verified data and **no snapshot**. **The machine was shared, at load averages of
40 to 105.** Pressure is the kernel's share of time in which some task waited for a processor. Full size
is `--accounts 40000000 --partitions 64 --server-cores 3`. All but the first of those runs have
`--hot-payee-rate 10`. Latencies are p99 / slowest, in ms, and the catch-up includes the process's start.

| `bench rolling-upgrade` | Control | Absence | Return | Leaders return | Catch-up | Failed |
|---|---|---|---|---|---|---|
| Small, 6,000/s, 20 s away, `--hot-payee-rate 20`, worst of three nodes | 40 / 79 | 61 / 275 | 64 / 137 | 36 / 76 | 5.1 s | 0 |
| Small, 750/s, 4 min away, a switch per second, and a second restart (slowest 525) | 24 / 62 | 36 / 153 | 26 / 58 | 30 / 51 | 4.7 s | 0 |
| Full, 4,000/s, node 1 | 54 / 166 | 10,142 / 30,573 | 7,406 / 12,820 | 2,152 / 5,718 | 9.4 s | 7,745 |
| The same run, node 2 | | 104 / 1,394 | 1,721 / 3,283 | 616 / 3,025 | 10.2 s | 0 |
| Full, 4,000/s | 638 / 4,098 | 163 / 2,310 | 65 / 123 | 27 / 54 | 9.7 s | 0 |
| Full, 4,000/s, pressure 53 to 82% | 53 / 129 | 133 / 385 | 200 / 487 | 91 / 186 | 12.2 s | 0 |
| Full, 60% of 9,712/s, node 1, pressure mostly below 35% | 79 / 200 | 121 / 719 | 100 / 251 | 56 / 118 | 8.4 s | 0 |
| The same run, node 2, median pressure 62% | | 5,530 / 10,396 | 216 / 1,627 | 44 / 89 | 11.7 s | 23,274 |
| The same run, node 3, pressure mostly below 20% | | 102 / 363 | 86 / 174 | 55 / 117 | 10.6 s | 0 |
| Full, 5,800/s, `--loops 2`, pressure 60 to 84% | 1,066 / 5,415 | 499 / 6,558 | 5,964 / 10,961 | 1,754 / 5,247 | 43.9 s | 2,678 |

The target of 250 ms is not shown. The surviving nodes grew by 105 to 135 MB during an absence, and by
185 MB in the run of four minutes. Opening 1,600 files with 240,000 pages, which is the index of a full
budget, took 0.2 s from the page cache and 19 MB.

## Wrong guesses

- I expected point reads to slow the returning node. It reads only for credits. In its profile, applying
  took 21% and Pebble's flushes and compactions 42%, at about one core, and it applied 85,000 entries a second.
- I suspected the files' writes of the slow absences. Sampled each second, latency followed the
  pressure, and not those writes or the checkpoints.

## What remains

- The absence is the slowest phase. Each survivor leads half as many partitions again on its one loop,
  and half of that loop's time is point reads. The run with two loops was too disturbed to tell anything.
- A leader whose own replica came from a later snapshot lacks the old entries, and sends a snapshot
  although another voter may have them.
- A backlog is replayed even if it is larger than a snapshot.
- Spills and cleanup of a partition wait while one of its replicas reads from the disk.
