# Open: a wide outage expires a renewed snapshot

**Found by** a model tester.

**How it shows.** With 1,303 of 2,500 partitions unavailable, a renewed snapshot with a timeout of 15 s expires on the healthy ones. By arithmetic, a backup needs about 10,000 unavailable partitions for that.

**Cause.** A renewal has 128 calls in flight, and each unavailable partition occupies one for 3 s.

**Not attempted.** The limit could be per node, and omit parked calls.
