# The loss of a city on separate machines

## Question

On one machine, a proxy stops forwarding, but the kernels still acknowledge every packet, and no disk loses a write. Does the loss of the
preferred region stay within 3 s, and its return within 1 s, when packets are really dropped and TCP backs off? Does the new log writer lose
nothing when that region, and then all five nodes, lose power? Five servers, one per zone, and one driver are the smallest cluster that can tell.

## Runs

Five two-core virtual machines in a/1, a/2, b/1, b/2 and c/1 with round trips of 8 and 30 ms, and a four-core driver in b. Build 79859e80, five
replicas, 1,000 partitions, and `bench payments --accounts 500000 --rate 1500 --clients 300 --cross-partition 0.8 --hot-payee-rate 5 --series-interval 5s`.
**Both runs were disturbed**, with 8.5 and 10% steal, and the nodes used 65 to 85% of their cores, network tunnels included. Both verified, and no payment
failed or stayed unknown. `check replicas` found all replicas equal between them. No client was in region a.

| Event | Slowest payment, first run | Second run |
|---|---|---|
| None | 44 to 400 ms per 5 s, with a p99 of 32 to 290 ms | Alike |
| Region a is cut off | 0.56 s (uncertain); 2.2 s | 2.3 s |
| It returns | 0.74 s; 0.4 s | **1.15 s** |
| Region a loses power | 2.9 s | 2.7 s |
| It restarts | **2.2 s** | 0.5 s |
| All five lose power, and four restart 2 s later | 12.1 s, unattended | |

The first run's series began about 25 s after the schedule of its faults, so its events are attributed by their spacing. The second had a common start time.

## Answer

Nothing was lost, and a city's loss stayed below 3 s, with little margin. Its return missed 1 s twice in five. A power loss, which resets
connections, was no faster than a silent cut, so the time is probably in the 1,000 elections on busy nodes and not in detection.
