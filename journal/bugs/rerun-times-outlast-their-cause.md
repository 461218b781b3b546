# Rerun times outlasted the latency that caused them

**Found by** a model tester.

**Symptom.** A round trip of 200 ms for 4 s, at 2,000 payments/s, delayed payments by 22.4 s and failed 83, although their keys had long been idle.

**Cause.** The leader spaced a busy key's reruns by its current turns. Each second of the spike booked 22 s, and a client cannot be woken. Once the bookings reached the deadline, calls were refused.

**Fix.** Each loop keeps a baseline of how long its transactions hold their locks. While a key's turns take over four times that, its reruns are spaced by the baseline, and start within 500 ms if that spacing allows. One that comes too early is refused again, and its age keeps its position. New calls are refused only after the slow turns have lasted for half of their deadline. The slowest payment now takes 3.8 to 4.1 s, none fails, and the last delayed one ends within 1.5 s after the spike. Released clients need no change.

**Rejected.**
- With reruns after up to 1 s, the slowest took 4.2 to 4.3 s, and in one of two runs the last ended over 2 s after the spike.
- A fixed threshold for a slow turn would not suit regions.
- A rerun each second for every busy key would multiply the attempts of a long burst.
- Refusing new calls once an old rerun has used half of its deadline oscillated: a quarter of the calls of a lasting overload failed late. The leader counts the pending reruns instead.

**Cost.** During slow turns a key receives reruns at up to its best rate: 2,139 to 2,462 conflicts instead of 1,198 in this run. Each commit updates a mean.

**Tests.** `TestNoDelayOutlastsLatencySpike`. `TestLastingSlowTurnsRefuseNewCallsEarly` guards the early refusal.
