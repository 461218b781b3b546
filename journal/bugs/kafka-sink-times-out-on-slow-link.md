# The Kafka sink times out on a slow link, and never commits

- **Found by:** a model tester, on real processes.
- **Symptom:** on a link of 10 Mbit/s, an initial scan of 50 MB failed after 34 s at every restart, although the broker accepted records all the time.
- **Cause:** one timeout covered the flush of all buffered records, up to 64 MiB. A request could also hold a batch of each partition, up to 100 MB, which the Kafka library resends if its transfer takes over 10 s.
- **Fix:** each acknowledged batch restarts the timer of every wait. A request holds about one batch's bytes, and may take as long as `--timeout`.
- **Cost:** a broker has at most five requests of about 1 MB in flight, which limits the rate on a long link.
- **Test:** `TestSinkCommitsOverLinkThatNeedsLongerThanTimeout`.
