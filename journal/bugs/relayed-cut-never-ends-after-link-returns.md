# A relayed cut did not end after the link returned

- **Found by:** a model tester.
- **Symptom:** A backup from a host with a round trip of 260 ms began during a link cut. It had not opened 30 s after the link returned, and delayed payments by 400 ms about every 1.5 s.
- **Cause:** the survey kept the relayed route for all later attempts. A relayed hold needs two round trips of the client, so each outlasted `maxRelayedHoldTimeout`.
- **Fix:** once a hold has timed out, each attempt surveys the relayed partitions again, on both routes. It holds no commit if its relayed probe has taken longer than a hold may.
- **Cost:** under writes, such a client waits for the link, as it did before.
- **Test:** `TestDistantRelayStopsDelayingCommits` fails without the fix.
