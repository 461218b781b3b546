# Open transactions at one loop's memory limit stopped all feeds

- **Found by:** a model tester, as a regression of [the bound on background reads](background-reads-have-no-bound.md). No release had it.
- **Symptom:** beside 646 open transactions with 0.8 MB of locks each on one partition, feeds delivered nothing, and the archive's lag reached 27 s.
- **Cause:** `AddReadForCall` shed every read while the loop's memory was full, and one partition without progress holds back a whole feed.
- **Fix:** full memory only lowers a connection's limit to 4 waiting reads, as a long queue does.
- **Cost:** a full loop holds up to 4 more requests per connection, and the results of 4 running reads.
- **Test:** `TestFullMemoryShedsOnlyReadsOfConnectionWithWaitingOnes` fails without the fix.
