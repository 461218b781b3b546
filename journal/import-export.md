# Import and export

## Problem

There was neither. Piping `scan` into `txn` silently changed values.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How rows are written | Transactions of up to 512 rows of one partition, from sorted chunks of 16 MiB | Fenced writes, which stop applications and end feeds |
| An existing key | An error unless its value is equal, or with `--overwrite` | Overwriting by default: a repeated import would reset live balances. The check costs 11.5 instead of 7.3 s of CPU per node for 3 million shuffled rows |
| Resumption | Equal rows are skipped, and `--from-line` skips a prefix | A checkpoint file, which silently omits rows if the cluster has changed since |
| JSON | `jsontext` | `encoding/json`, which replaces invalid UTF-8 and unpaired surrogates, and accepts duplicate names |
| CSV | `encoding/csv`, behind a filter that keeps a quoted CRLF and bounds a record | The package alone, which changes that to LF, and buffers a whole file after an unclosed quote |
| Shards of an export | Parts of one detached snapshot, printed by one command | `--shard I/N` from each process's own list of partitions: a split between their starts would omit or repeat rows |

## Measurements

Three nodes and the command shared three CPUs of a busy machine. 3 million rows of about 50 bytes took 16.6 s sorted and 19.5 s shuffled, with 8.6 to 12.1 s of CPU per node, and under 330 MB in the command. Their export took 4.2 s. The target of 500,000 rows/s on three two-core nodes was not measured. Those CPU times allow 500,000 to 680,000.

Parsing alone reads 2.0 million rows/s of JSON lines, and 1.6 million of CSV.

Of 69 generated variants of two sample files, one was misread silently: spaces after the delimiters became part of the values. A padded header now makes such a field an error. CR line endings and an empty CSV file got messages of their own.
