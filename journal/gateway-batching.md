# Batched gateway calls

## Problem

A payment through the gateway cost three to four times the server CPU of one from Go. The target was 1.5 times. **At saturation it is missed,** by up to 2.8 times. At an equal, moderate rate the ratio is about 1.4.

## Design

- **A `Batch` stream** carries encoded unary requests to the unary handlers, so quotas and authorization exist once. `RecvMsg` would make each idle stream reserve 4 MiB, and 32 clients would fill the pool. The stream therefore reads gRPC's message header itself, and accepts 64 KiB.
- **No `Begin`.** The caller needs the ID before it sends a commit, and each copy must name the same home. Prefetched tokens would still cost a `Begin` each, and IDs made by the caller would need its clock and the cluster's tag. A derived token keeps the random bits, tag and home of one `Begin`, and advances only the start time.
- **The leader's gateway.** Each result reports the gateway's cached leader.

## Results

Microseconds of server CPU per payment, with all balances verified. Three nodes with `GOMAXPROCS=1` shared two cores of a busy machine, and the driver had two more. 512 payments were in flight, on 16 partitions. Go is `bench payments` for 10 s. Java is `PaymentBenchmark`, which imitates that workload, for 6 s after a warmup of 10. "Before" is the Java client patched to make unary calls, with `Begin`, to random gateways. Steal was below 5%.

| | Go | Java before | Java after |
|---|---|---|---|
| Interactive, alternating | 96, 100, 99 | 367, 426, 349 | 243, 268, 243 |
| One-shot ("before" was run later) | 105, 105, 113 | 346, 396, 258 | 227, 232, 218 |
| One-shot at 2,000/s, a core per node, one run | 768 | | 834 |
| Interactive at 1,000/s, a core per node, one for the driver | 1,033, 874 | 1,610, 1,725 | 1,703 (disturbed), 1,778 |

Each change in turn, for one-shot payments. Here each node had a core and the driver one, which probably limited the rate, so the series was stopped after two rounds. Go took 103 and 100.

| Adds | Runs | Own gain |
|---|---|---|
| Nothing | 387, 270 | |
| The stream | 300, 322 | Within the noise |
| Derived tokens | 231, 205 | 30% |
| The leader's gateway | 203, 153 | 12 to 25% |
| Reused goroutines | 231, 190 | Within the noise. Stack growth, 4% of the profile, is gone |
| Generated codecs | 198, 181 | Within the noise. Decoding fell from 6.4% of the profile to 0.6% |

## What failed

- **Spacing the client's messages** by 50 µs per call in progress: 220, 224 and 236 against 227, 232 and 218. At 2,000/s it raised the median latency from 2.1 to 3.6 ms and saved nothing. It was removed.
- **A fixed rate on cores shared with the driver** gave 830 against Go's 772. The JVM starved the nodes, which then batched more. That ratio means nothing.
- Runs of one Java configuration ranged from 147 to 258 with similar profiles, while Go's stayed within 10%. Routing and huge pages did not explain it, and the cause is unknown.

## The marker, pings and allocations

Alternating runs with 16 partitions and one client, all verified. Three nodes with `GOMAXPROCS=1` had two cores at 1,000/s, and one core with 512 payments in flight. The driver had the rest of three. Go ran for 10 s, and Java for 8 s after its warmup. Microseconds of server CPU per payment; a star marks steal above 5%, of up to 20%. Other programs used the same cores and disk.

| | Go | Java before | Java after | Ratio in each round |
|---|---|---|---|---|
| Interactive, 1,000/s | 545, 715\*, 666\* | 788 (in a stall of 1.4 s), 1,040\*, 979\* | 933\*, 906, 958\* | **1.71**, 1.27, 1.44 |
| One-shot, 1,000/s | 589, 657\*, 572 | 933\*, 872, 912 | 808, 840\*, 813 | 1.37, 1.28, 1.42 |
| Interactive, saturated | 197\*, 119, 146\* | 290\*, 269, 223 | 243, 251\*, 195 | 1.23, **2.11**, 1.34 |
| One-shot, saturated | 66, 73, 80 | 200, 182, 169 | 186, 193\*, 172 | **2.82, 2.64, 2.15** |

Steal raises Go's figure most, so the low interactive ratios mean little. The undisturbed runs give 1.66 at 1,000/s, and 1.6 to 2.0 at saturation.

| Change | Own gain |
|---|---|
| No statement marker | At 1,000/s, 1,059 and 1,062 became 936 and 849, and the median latency fell from 9.0 ms to 4.6 and 5.5. In the rounds above, this change alone gave 943, 934 and 970. Saturated, one pair: 222 became 196. 39% fewer log entries |
| A fixed flow control window in Java | gRPC's adaptive window pings after nearly every response. In one pair at 1,000/s, the nodes' reads fell by 47% and their writes by 45%, but that run had 16% of steal, which also batches. The CPU gain is within the noise for interactive payments, and is probably most of the 8% for one-shot ones |
| Yielding before a batch response | The sender and gRPC's writer fell from 5.5% of the saturated profile to about 3%. Not visible in the total |
| The generated decoder for tokens | A derivation and its decoding: 2.3 to 1.5 µs, and 25 to 17 allocations |
| One buffer for the commit digest | 1.1 to 0.7 µs, and 11 to 2 allocations |

**The marker** only detects a caller that reuses the token of `Begin`. The Java client replaces that token with each answer, and ends the transaction after each failure, so it opts out in `Begin`. Other callers keep the check. A late copy of a first statement can now open a context on the home after a failover, as it always could on other participants. The epoch in the later tokens refuses that context. `TestLateFirstStatementSeeds` finds the removal of that comparison at seed 32, and half of the history checker's gateway transactions skip the marker.

**No gain:** making the gateway's client yield before each write to a node. A saturated node already made only one write per four payments.

## What remains

A saturated one-shot payment makes about 220 allocations through the gateway, and 87 without it. The goroutines of the calls take 28% of the profile, evenly spread over the transaction driver that a Go caller runs on its own machine, at 32 to 39 µs per payment with its load generator. That alone is about the whole allowance of 1.5 times. gRPC takes 6%. Only execution inside the event loop would remove the driver, and it would be a second implementation of the commit.

The loopback connection to the node's own loop is about 8% of the saturated profile, and 17% at 1,000/s. A direct call was not built: response quotas, permits, leases and backpressure all belong to a connection.
