# Drains near the capacity delayed payments for seconds

**Found** with `bench payments --load-fraction 0.9 --drain-interval 1s`, whose slowest payment took 2.1 s.

**Causes.** A call that had waited for 500 ms got only spare capacity. At 90% of the capacity, a pause of 600 ms thus delayed a
simulated payment for up to 5 s. And that command exceeds the promise: three one-core nodes served 20,600 payments/s, and two 15,400.

**Fix.** After a switch or a stall, stale calls go first in three of four turns, while they are at most a second of work. The simulated
payments then take 0.6 to 0.85 s. The bounds of switches and drains include the wait for a permit again.

**What failed.** The same order for every short backlog cut the goodput of a twofold overload to 75% in its first seconds.

**Cost.** An overload that begins within a second of a switch is recognized later, once its stale calls exceed a second of work.

**Tests.** `TestPauseAfterSwitchesNearCapacityDelaysNoPaymentBeyondOneSecond` failed before. `TestDrainsNearCapacityDelayNoPaymentBeyondOneSecond` has
the drains themselves, and passed for 60 seeds.

**Real processes.** Each run offered 90% of what a closed loop had reached in the same drains, with `--server-cores 1 --drain-interval 1s --hot-payee-rate 5`.
On CPUs that other work shared, the slowest payments took 1.2, 3.3 and 3.5 s, while the capacity varied by half between runs. On four or six CPUs
of their own, 13 of 14 runs failed no payment, and their slowest took 199 to 664 ms.

The other run failed 17,800 payments, and its slowest took 6.4 s. A compiler had started on its CPUs. Its trace shows the share of the nodes and
the client falling from about 3 CPUs to 2.2 at that moment, so the load exceeded the capacity. No further cause was found, and nothing more was changed.
