# Clamping the wall time

## Problem

A commit's timestamp was its leader's wall time. One clock that was an hour ahead advanced every partition that shared a transaction or a feed with it, and a partition's clock never returns. One that was behind dated commits in the past.

## Decisions

Only the chosen option of each row was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is stored | The median, relative to the monotonic clock | An offset to the wall clock: a jump would reach all commits until the next tick, and all later ones while a peer is down |
| Result | The own clock, clamped to 250 ms around the median | The median itself: asymmetric or queued pings would add their error to synchronized clocks |
| Samples | Pings with a round trip of at most 700 ms | All pings: after a pause, the queued ones show all peers as behind |
| Two clocks | The last median is the third. A new process uses its peer's | Freezing the median: two corrected clocks would be ignored |
| Two new processes | The lower clock | Waiting for a third: commits would depend on more than a quorum. A stored offset: clocks often go wrong at a boot |
| Scope | Times that advance a partition's clock, and the trim of feeds | All wall time: process epochs, expiry and unsafe recovery have arguments that rest on the unclamped clock |

## Tests

The simulator's existing scenarios run without the clamp (`TrustsWallClock`), so their skew still reaches the timestamps, which shows that no safety property needs it. `TestClampedClockSeeds` runs the random faults with it, and `TestWrongClockSeeds` checks the bound.

Seeds 1 to 200 of both pass. The six planted bugs are found at seeds 1 to 14.
