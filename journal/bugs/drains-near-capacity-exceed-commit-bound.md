# Drains near the capacity delayed payments for seconds

**Reduced, and still open on real processes.** Found with `bench payments --load-fraction 0.9 --drain-interval 1s`, whose slowest payment took 2.1 s.

**Causes.** A call that had waited for 500 ms got only spare capacity. At 90% of the capacity, a pause of 600 ms thus delayed a
simulated payment for up to 5 s. And that command exceeds the promise: three one-core nodes served 20,600 payments/s, and two 15,400.

**Fix.** After a switch or a stall, stale calls go first in three of four turns, while they are at most a second of work. The simulated
payments then take 0.6 to 0.85 s. The bounds of switches and drains include the wait for a permit again.

**What failed.** The same order for every short backlog cut the goodput of a twofold overload to 75% in its first seconds.

**Cost.** An overload that begins within a second of a switch is recognized later, once its stale calls exceed a second of work.

**Test.** `TestPauseAfterSwitchesNearCapacityDelaysNoPaymentBeyondOneSecond`.

**Open.** At 90% of the remaining nodes' capacity, with a limit of half a second of work, the slowest payments of three runs took 1.2, 3.3 and 3.5 s,
against 0.7 and 3.3 s before. The machine was shared, and its capacity varied by half between runs, so the load may have exceeded it. The
trace of one run shows 10 s without a stale call, and then a pause after which the nodes' rate stayed a third lower. At 75%, one run took at most 536 ms. A quiet machine must decide.
