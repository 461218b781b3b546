# A lower sample ended a peer's latency peak early

**Found by** `TestSlowCommitsOfAllNodesMoveNoLeaders`, in one of 60 seeds, which an unrelated change made its first.

**Cause.** After all links had been saturated, one node's backlog drained 1.4 s after its peers'. Their peak of 1.8 s should have covered that, since it lasts for 2 s.
But a sample replaced the peak whenever it would expire later, so one of 566 ms did after 0.9 s. The node counted as degraded, and moved its leaders.

**Fix.** Such a sample now succeeds the peak when that expires. 150 seeds pass. `TestLowerLatencyDoesNotEndPeakEarly` fails without the fix.

**Cost.** A node that stays slow after a common slowness is judged up to 2 s after its end, which was the intent.
