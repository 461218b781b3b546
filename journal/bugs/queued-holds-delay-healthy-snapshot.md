# Open: holds from before an outage delay a healthy snapshot

**Found by** a model tester who tried the [turns of wide cuts](blocked-wide-scans-delay-healthy-snapshot.md).

**How it shows.** 50 readers scan different wide ranges, whose first partition then loses its majority. A scan of healthy partitions took 4.7 to 19.6 s, once per outage.

**Cause, by reading.** A queued hold starts however old its survey is, and keeps the turn for about 400 ms.

**Not attempted.** A hold that times out could send those queued for the same partitions back to their surveys.
