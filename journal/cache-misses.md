# Cache misses

## Problem

At saturation no function dominated a node's profile, and trivial ones, such as a getter, took 0.5% each. A pointer chase on the
test machine, a 32-core AMD EPYC virtual machine with other load, showed why:

| Working set | 4 MiB | 16 MiB | 64 MiB | 256 MiB |
|---|--:|--:|--:|--:|
| ns per load, small pages | 156 | 170 | 210 | 332 |
| ns per load, huge pages | 134 | 154 | 166 | 199 |

The shared cache is as good as absent, so whatever leaves the core's 1 MiB costs 150 ns or more. A payment of 250 µs has time for
about 1,500 such loads. The changes below remove dependent loads, or issue them together.

## Measurements

Three nodes and the driver shared five CPUs. *Saturated* is `bench payments --accounts 6000000 --partitions 150 --server-cores 1
--hot-payee-rate 20` for 12 to 20 s, from a cold value cache. *Low* is `--rate 750 --partitions 150 --accounts 50000` with one loop.
Figures are µs of server CPU per payment, from alternating runs. Equal builds differed by 10%, so a small change has only its share of one profile.

| Change | Before | After |
|---|---|---|
| Huge pages for the first 256 MiB of Go's heap; low | 1,128, 1,131 | 1,050, 985 |
| The same; saturated | 242, 245 | 247, 235 |
| One hash per lookup, and the filter lines of all layers loaded together | 3.8% | 0.8% |
| Pinned index blocks, loaded whole before their search, in place of Pebble's iterator | 4.7%, without the data block | 2.7% |
| The store's buffer as one array with a hash table, in place of a map of strings | 9.3% for the apply | 7.8% |
| A table of fields in place of descriptors in `wirescan` | 1.2% | 0.7% |
| These four together; saturated | 256, 249 | 222, 229 |
| The buffer sorted by four bytes of its keys at a time; 200,000 accounts, two cores | 9.1% and 7.8% for its flush | 7.5%, 6.4% |
| Linear probing in place of Go's map for thin locks; the same runs | 4.5%, 4.7% | 3.8%, 4.0% |

Sampling the heap less often (0.6% of a profile) and `O_NOATIME` on tables (0.3%) were not timed.

**Wrong guess.** Huge pages were meant for saturation, where they gain nothing measurable. At the low rate they gain 10%, presumably because
each wake-up starts with a cold TLB.

**A crash on the way.** A `block.Reader` that is built by hand has no default tracer, and calls it only after a read of 5 ms. All unit tests
passed, and the nodes of the first benchmark ended. `TestPointReadSurvivesSlowDisk` covers it.

## Tried without a gain

| Attempt | Result |
|---|---|
| Profile-guided optimization | Saturated 174 and 150, against 160 and 149. Low 947 and 938, against 931 and 933 |
| `TCP_QUICKACK` off on the peers' connections, which carry no replies | Acknowledgements fell from 3.3% to 2.9% of the low rate's profile, and the total did not move. The kernel still acknowledges every second segment |
| The client's wait with a timer function, so that its `select` has two channels instead of three | 11% to 9.6% of the driver's profile |
| Three fewer allocations in the client | The allocator stayed at 11 to 12% |

Both changes to the client together gave 63 and 61 µs against 65 and 66, while the driver's unchanged parts moved as much, and were dropped. Its cost is
the resumption of 512 goroutines, twice per payment, whose stacks, channels and transactions have all left the cache. The
generator and the histogram are a sixth of that figure. Halving it would need an interface without a goroutine per transaction.

The nodes still make about 100 allocations per payment, against a target of 30. Two fifths of them decode requests. The allocator
takes 7% and the collector 1%, so the remaining 70 would gain about 5%.

## Not built

| Option | Reason |
|---|---|
| Put each flushed row in the value cache | It would serve a benchmark's payers from its load phase. Later the ledger rows, which nobody reads, would evict the accounts |
| Map the tables | A page fault can wait for the disk on a loop, and an I/O error is a signal |
| Decode requests without copying their bytes | About 0.5%, and any `append` to a key would overwrite its neighbor |
| Log the result of each `Add` | A commit on one partition does already. In the standard payment the other `Add`s are to hot rows, which followers have in memory |

A first read of an account still takes about 9 µs, half of it in `preadv2`, and such reads are 8 to 10% of a short run.
