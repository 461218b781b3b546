# The loss of a city on separate machines

## Question

On one machine, a proxy stops forwarding, but the kernels still acknowledge every packet, and no disk loses a write. Does the loss of the
preferred region stay within 3 s, and its return within 1 s, when packets are really dropped and TCP backs off? Does the new log writer lose
nothing when that region, and then all five nodes, lose power? Five servers, one per zone, and one driver are the smallest cluster that can tell.
