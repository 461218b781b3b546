# The benchmark driver in an overload

**Problem.** The open loop started a goroutine per arrival, up to 524,288. With 3,000 clients none of them reached the library's early refusal, so admitted payments waited for the Go scheduler while they held locks. The driver also fell behind its own schedule, and nothing reported that.

**Change.** Each simulated client has a share of 32,768 payments in flight. A further arrival is counted as refused on the generator's goroutine, and is never issued. An earlier experiment had found 30,000 sufficient; other values were not tried.

`bench overload --clients 3000 --factor 10`, with three one-core nodes and the driver on four CPUs, alternating:

| Build | Capacity per second | Offered | Goodput | Share of the capacity |
|---|---|---|---|---|
| 702112f | 9,443; 10,207; 5,658 | 29,689; 43,444; 16,791 | 48; 47; 14 | Under 1% |
| c1740ade | 10,336; 9,715; 7,646 | 103,244; 96,866; 68,939 | 4,101; 3,766; 2,805 | 37 to 40% |

The old driver offered only three to four times the capacity. The new one reaches ten times, but 18 to 41% of its arrivals are over 10 ms late, so four CPUs still do not carry 3,000 overloaded clients. The remaining loss is probably their resends, probes and permit requests. Measure admission with more CPUs for the driver, and check `late_arrivals`.

**Steal time** is a share of the non-idle time, not of all time. On 32 cores of which six are busy, the latter would hide a host that takes a quarter of them.

The bound applies per load. The phases of `bench overload` are separate loads, so payments left from one phase do not count against the next.
