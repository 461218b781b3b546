# A flush of the write buffer delayed payments on a very slow node

**Found by** the simulator, as an exemption of the overload test ([test-exemptions.md](../test-exemptions.md)).

**How it showed.** On loops 150 times slower than a real core, payments took 0.4 to 2.7 s although the overload had ended a second before.

**Cause.** A store flushes 256 KiB in one callback, which took those loops 350 ms. Why some seeds turned that into 2.5 s was not traced.

| Fixed buffer | Slowest payment in 15 seeds, ms |
|---|---|
| Never full | 35 to 80 |
| 256 KiB | 404 to 2,730 |
| 64 KiB | 347 to 497 |
| 32 KiB | 207 to 237 |
| 16 KiB | 135 to 201 |

**Fix.** The size of a flush starts at 16 KiB. It doubles after one of at most 5 ms, and halves after one of more than 10 ms. In 30 seeds
the slowest payment took 125 to 165 ms. A real loop flushes 256 KiB in about 1.2 ms, so it has that size after four flushes.

A smaller buffer for all nodes was not run: each flush writes a state and a block of outcomes for each partition, which would exceed the rows.

**Tests.** `TestFlushSizeFollowsSpeedOfLoop`, and `TestFlushDelaysNoPaymentAfterOverload`, which was the expected failure.

**Cost.** A slow loop flushes more often. After a sudden slowdown, up to four flushes are still too long.

**Side effect.** The expected failure for a crash during a catch-up showed only through these stalls: 7.5 s before, and at most 0.62 s in 20 seeds after. It
is now a regular test, and is no evidence about real nodes.
