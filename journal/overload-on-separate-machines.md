# Overload on separate machines

This continues `admission.md`. Three one-core nodes ran on one six-core virtual machine, and the driver on another with
eight cores. A tunnel in user space joined them, with a round trip of about 3 ms. Machines differed in speed by up to a
factor of two. Phases took 6 s, and payees above 5 payments/s were credited with `Add` unless stated otherwise.

## Causes of the collapses

| Observation | Cause | Change, and its gain |
|---|---|---|
| One client at factor 10: ratios of 0.01–0.34 | The driver's profile was page faults on new heap and stacks | The driver touches its heap first: 0.93–1.34, with no change to the product |
| 3,000 clients: 100,000 calls were *sent*, and none waited for a permit | Each client assumed the whole free window, and 64 more after every 100 ms of silence. Resends need no permit | The loop divides the allowance by its clients. A later dump had 12,000 sent and 45,000 waiting. The ratio at factor 2 stayed at 0.4 |
| Half of the driver's sends were probes | Each client paces them per partition, so one with few calls never learns | None in a call's first second while the loop reports a long queue. With a longer warm-up, which selects the hot payees correctly: 0.54 at factor 2 |
| Goodput of 23–231/s at factor 10, with three nodes on one core | Probably the queries for leaders, of which each waiting client sent ten a second to each node | They use the probes' pacer: 1,242/s, and 1.09 at factor 2 |
| A burst failed 485 and 1,024 calls on busy payees | Turns are several times longer while a node works off a backlog, and the assigned times were computed from them | In a backlog the leader assigns no times, and `Run` returns after 1 s: none failed. Assigned times no longer count as waiting in front of a new call |
| A burst soon after an overload was refused | The client's rule had a memory of 2 s | The node decides, and forgets in 0.4 s |

## What failed

- **Stale calls in half of the window, and 750 ms before a call is stale.** Both were meant to shorten the slowest payment
  near the capacity. With 750 ms, five simulated cases had payments of 259–460 ms a second after the overload, at
  either share. Both were reverted.
- **Saturation as "the window has no spare room".** One client's window empties between its grants, so the overload was
  recognized seconds late. It is now "more fresh calls wait than the window holds".
- **A threshold ten times as high,** to spare the backlog of a stall. `second-crash` still refused 16,991, and two simulated
  cases did not recover.
- **Extending the 1.5 s by twice the length of a stall** (commit ab4699b). `second-crash` refused 0 at a capacity of 15,200/s, and
  79,155 at 27,800/s.
- **A stall as "nothing was applied".** After a simulated pause of 3 s the loop executed resent requests for seconds, which
  counted as an overload. It is now "the window had no room". That alone never recognized an overload from 3,000 clients.
- **Counting a long turn as unread requests.** The window cannot see requests that wait in thousands of sockets. With twice
  the last turn's requests added, six cases with 3,000 clients had 1.19, 1.30, 1.10, 0.67, 0.01 and 0.19, against 0.54, 1.53,
  1.14, 1.00, 0.09 and 0.57. All recoveries were slower.

## Result

Every run that ended with a report is listed. All verified their data, and none had an unknown outcome. A dash is no recovery
within 6 s. Interactive payments from 3,000 clients at factor 10 also had a run without a report, since a node did not answer a
status request.

| Payments | Clients | Factor | Capacity/s | Ratios | Recovery ms |
|---|--:|--:|--:|---|---|
| Cross-partition | 1 | 2 | 6,298–9,375 | 1.18, 1.32, 1.32, 0.94, 1.26, 1.45, 1.37 | 100, 400, 400, 200, **1350**, 200, 750 |
| Cross-partition | 1 | 4 | 5,478–10,326 | 1.61, 1.15, 1.82, 1.26, 1.30, 1.13, 1.04 | 50, 50, **1100**, 200, 150, **1550**, 1000 |
| Cross-partition | 1 | 10 | 7,978–10,858 | 1.27, 1.36, 1.18, 1.05, 1.07, 1.08, 1.46, 1.13 | 400, **1200**, **1050**, **4700**, 300, **2150**, 50, 350 |
| Interactive | 1 | 2 | 14,097–17,473 | 1.50, 1.64, 1.16, **0.74**, 1.61, 1.28, 1.26 | 0, 150, 0, **1100**, 150, 950, 0 |
| Interactive | 1 | 4 | 14,374–18,191 | 1.04, 1.12, 1.32, 1.23, 1.26, 1.50 | 100, 150, 0, **1800**, 400, 50 |
| Interactive | 1 | 10 | 15,538–21,588 | 1.11, 1.21, 1.07, 0.95, 1.19, 1.12, 1.18 | 0, 0, 0, 500, 0, 700, 0 |
| Interactive, drains, deadline 2 s | 1 | 4 | 11,002–14,689 | 1.28, 1.20, 1.10, 1.12, 1.12, 1.30 | 600, 800, 750, **1400**, 850, **1050** |
| Interactive, standard payees | 1 | 4 | 5,554–10,935 | 2.38, 2.21, 1.55, 1.92, 2.04, 1.77, 2.02, 2.14, 1.97, 1.60, 2.05 | **3100**, **–**, 400, 550, 500, 800, **1600**, **2050**, 900, 500, 400 |
| One-shot | 1 | 2 | 9,859–18,984 | 1.47, 1.54, 1.50, 1.39, 1.31, 1.25, 0.92 | 600, 400, **2850**, **1200**, 0, **1800**, 0 |
| One-shot | 1 | 4 | 11,377–20,808 | 1.55, 1.07, 1.41, 1.44, 1.21, 1.01 | 150, 50, 200, 0, 0, 0 |
| One-shot | 1 | 10 | 10,275–24,028 | 1.33, 1.26, 1.25, **0.82**, **0.88**, **0.74**, **0.55** | 300, 350, 200, 0, 0, 0, 0 |
| One-shot cross-partition | 1 | 2 | 8,473–11,172 | 1.13, 1.24, 1.21, 1.14, 1.19, 1.18 | 300, 250, 650, 750, 700, 900 |
| One-shot cross-partition | 1 | 4 | 8,043–12,141 | 1.46, 1.17, 1.17, 1.10, 1.14, 1.14 | 900, 200, 100, 350, 150, 50 |
| One-shot cross-partition | 1 | 10 | 8,706–13,052 | 1.06, 1.15, 1.49, 1.42, 1.03, 1.09, 1.18 | 550, 300, 0, 250, 100, 100, 750 |
| Cross-partition | 3,000 | 2 | 2,137–3,197 | 1.30, 1.54, 1.33 | 550, **–**, 1000 |
| Cross-partition | 3,000 | 4 | 2,290–3,646 | 1.47, 1.73, 1.15 | **–**, **–**, **1050** |
| Cross-partition | 3,000 | 10 | 2,001–3,087 | 1.46, 1.33, 0.94 | **5250**, **–**, **1400** |
| Interactive | 3,000 | 2 | 4,322–11,003 | 1.21, **0.77**, 1.59, 1.10 | **2550**, 600, **3250**, 850 |
| Interactive | 3,000 | 4 | 7,706–10,163 | **0.81**, 1.10, 1.02 | **1100**, 900, **1300** |
| Interactive | 3,000 | 10 | 6,443–7,280 | **0.34**, **0.09**, **0.18** | **5450**, **3450**, 950 |
| One-shot | 3,000 | 2 | 4,122–6,402 | 1.55, 1.69, 1.53 | **–**, 950, **1900** |
| One-shot | 3,000 | 4 | 4,181–5,774 | 2.34, 1.85, 1.92 | **3350**, **1150**, 550 |
| One-shot | 3,000 | 10 | 4,164–5,919 | 1.74, 1.08, 1.71 | **2400**, 600, **3300** |
| One-shot cross-partition | 3,000 | 2 | 6,895–7,494 | 1.12, 1.33 | 800, 600 |
| One-shot cross-partition | 3,000 | 4 | 5,301–7,327 | 1.33, 1.18 | 900, **1950** |
| One-shot cross-partition | 3,000 | 10 | 7,537–7,537 | **0.06** | **–** |

The 11 runs with standard payees ended with a burst of 60,000, which failed none and took 7–18 s.

The released client, with its own benchmark, had ratios of 1.91, 1.38, 1.34 and 1.87 at factors 4, 10, 2 and 4. By that benchmark's
rule it recovered in 0.5 and 0.75 s at factors 10 and 2, and not at factor 4.

With `payments --load-fraction 0.9`, none failed. The slowest payments of 15 s, in ms:

- A drain every 1s: 739, 386, 2122, 412, 237, 615, 447.
- A drain every 500ms: 795, 330, 127, 696, 250, 606, 1011.

## Drains

At 95% of the capacity, earlier builds had a payment of over 1 s in two runs. In one, the capacity had been measured at 20,800/s,
and two leading nodes served about the offered rate: the median rose to 400 ms, and stale calls took 2.6 s. In the other, one
drain took 1.06 s and the slowest payment 1.65 s; that pause was not traced. No admission can bound the first kind
without refusing a burst, so the guarantee excludes the wait for a permit, which the deadline bounds.

With a deadline of 1 s at factor 4 and two drains a second, two runs left 17 and 1 outcomes unknown: the 500 ms that are kept
for execution did not always suffice. The simulator shows the same. With 2 s none was unknown.

## Size

The permits grew from 804 lines in their files to 955, some of them for metrics, and the key queues by 20. The total of `admission.md` is now about
1,650 lines and 35 tuned constants. No measurement showed a constant to be unnecessary.

## Remaining

- 3,000 clients collapse at factor 10 where the capacity exceeds about 6,000/s, and usually recover too late at any factor. The
  driver then misses its rate, and the tunnel probably limits the packets. The window sees neither, nor unread sockets. One
  such run of an earlier build left 4,779 outcomes unknown.
- One client falls below 0.9 at 200,000 arrivals per second. That was not profiled, nor were its late recoveries.
- With the standard hot-payee threshold, recovery takes seconds: the busiest payees that are read are overloaded themselves.
- `failover --faults second-crash` at 60% of the capacity still refuses the backlog of its stalls: 101,437 payments in three
  rounds, on the shared machine. A trace showed the loop saturated for 1.2 s after a stall, partly by the stale calls that it served.
- The gateway was not measured in an overload.
