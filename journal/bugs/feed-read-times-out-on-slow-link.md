# A feed's reader with a backlog times out on a slow link

- **Found by:** a model tester, on real processes.
- **Symptom:** on a link of 4 Mbit/s with a backlog of 24 MB, `feed read` failed after 30 s without a commit, at every restart. The link was saturated with its pages.
- **Cause:** only events counted as progress, and the reader fetches up to 16 MiB before its next one.
- **Fix:** the commands count the received bytes of responses of 32 KiB or more, also of incomplete ones. A timeout in which that count has changed starts again. That covers `feed read`, `feed kafka` and `export --timeout`. The script now prints all 240 transactions in 52 s.
- **Rejected:** counting whole pages only moves the limit, since those of all nodes share the link and complete together. Smaller pages after a slow round would also shrink them when a round is slow for its many partitions. Counting all bytes would let the polls of a stalled feed pass for progress.
- **Cost:** a stall in the middle of a transfer is reported after up to twice the timeout. A round whose responses are all below 32 KiB, as from over 500 event loops, still counts only at its end.
- **Test:** `TestProgressTimeoutCountsOnlyLargeResponsesThatArrive`.
