# A feed's reader received each page several times on a slow link

- **Found by:** running `feed read` on real processes, through a link of 2 Mbit/s, with 8 MB of changes.
- **Symptom:** it had received 26.6 MB after 110 s, and had not ended. The initial scan took 35 s, and `check replicas` 1 s.
- **Cause:** [the rule against resending a read while a result arrives](resent-reads-congest-slow-link.md) did not count reads of changes, or their pages.
- **Fix:** it does. The command now takes 34 s and 8.3 MB. Each is one run. The Kafka sink and the archive use the same reader.
- **Not tried:** by reading, one round of pages from many partitions can outlast the `--timeout` of 30 s on such a link.
- **Test:** `TestReadIsNotSentAgainWhileItsResultArrives`.
