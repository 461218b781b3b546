# Independent check of the archive, import, export and feed interfaces

The method was to read the code against the manual, and to try each suspicion on unchanged processes.

## Finds

Each has a test that fails without its fix.

| Trigger | Result | Fix |
|---|---|---|
| `archive start` on a running archive | It returned at once. In 3 of 3 tries a restore lacked the commit just before it | It waits for the timestamp of a snapshot, as `stop` does |
| `start` after the destination was emptied, or had lost a log object or its manifests. Also `stop` after the loss of a log object | "Restorable, lag 1.0 s", but no restore was possible until the next periodic base copy | Both compare the listing of the current generation with the stored progress, and start a generation if objects are missing. It keeps the feed, so that a base copy that was moved away causes no gap. Another key needs a new feed |
| `stop` before any task of a new generation has run | Its end marker had no `generation` object, so a restore needed `--as-of` | `stop` writes that object first |
| SIGKILL of `restore --to-prefix`, and a rerun within 10 s | The nodes continued the first copy. The rerun, at a later timestamp, succeeded with a row that had been deleted in between (2 of 2 tries with 700,000 and 1,000,000 rows). After a wait of 12 s it was rightly refused | A copy first cancels the range copies on all nodes. A command that is alive restarts its tasks |
| `import --no-header` of `n/1;10,50`, or of a tab-separated `1,000` | The key `n/1;10` with the value `50` | An ambiguous first row is refused. That includes `a\|b,1`, which used to be accepted, and now needs quotes or a header |
| UTF-16 with an unpaired surrogate | U+FFFD was stored | Refused with its line, as is a truncated character |
| A failed `export` to a symbolic link | The previous export had 0 bytes | The link is resolved, and its target replaced atomically |

For the range copy, a stored timestamp that a rerun continues was rejected: an abandoned copy would select an old instant for the same command weeks later. A second check after the writes was rejected too, since applications may write the range. The cancellation does not reach a node that the rerun cannot contact, whose task still ends after 10 s.

## No find

- 70 s of Adds, puts, deletes, range deletes and 21 transactions of 24 MB, with a base copy every 4 s, switches, splits, 4 pauses and 3 kills. 14 restores with `--as-of` equaled the SHA-256 of a snapshot at that timestamp. They included `--to-prefix`, `--local`, 6 killed commands, and 7 replays from the first base copy through all generations.
- In that run, the exactly-once recipe got 18,618 right answers for 6,206 orders. Each was submitted three times at once, with deadlines of 2 to 300 ms. A third lacked funds, and half had their ledger row on another partition.
- 30 deleted, flipped, truncated, emptied or swapped files: `verify` refused 20, and printed the same summary for 10.
- A Kafka sink that was killed or fenced 30 times, and a gateway reader that was cut off 30 times, under switches, splits and transactions of 2.4 MB. In both runs, the replayed changes equaled the rows. The broker was the in-process imitation.
- With 13 node kills, switches and splits: an import of 500,000 binary rows with repeated keys, its export and import as CSV, and three overlapping range copies all gave the expected rows. The import ended before it could be killed, so `--from-line` was not exercised.

The Java reader and the S3 store were only read.

## Second reading of the fixes

The comparison of `start` and `stop` with the listing was incomplete. Both cases have tests.

| Trigger | Result | Fix |
|---|---|---|
| The destination was emptied, but the tasks could still write, as in S3 or after `rm -r DEST/*`. The test had also removed `.uploads` | `start` refused a destination with objects and no label | It writes the label if the cluster is archiving there |
| Lost pieces, or a lost `generation` object | `start` took no new base copy | It also counts the pieces, and looks for that object |

The other fixes had no find. Left as they are: the commit of a canceled range copy can still be in flight when its task has ended, and `import --no-header` stores a spreadsheet's `sep=;` line as a row. Both were only read.

`status` still does not list the destination. It would need credentials and 43,000 names per shard and day, and would wait in an outage of the destination, when it is needed most.
