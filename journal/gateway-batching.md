# Batched gateway calls

## Problem

A payment through the gateway cost three to four times the server CPU of one from Go. The target was 1.5 times. **At saturation it is missed:** 2.5 times for an interactive payment, and 2.1 for a one-shot one.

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

## What remains

The gateway is a quarter of a node's profile, evenly spread over the transaction driver that a Go caller runs on its own machine. Only execution inside the event loop would remove that. An interactive payment also logs a marker before its first statement, which doubles its replication rounds and is the likely reason why nothing was gained at 1,000/s. Omitting it for a caller that cannot reuse a first token is a change of the protocol, and was not tried.
