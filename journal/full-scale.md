# The full load on 600 nodes

## Questions

150,000 payments/s on 600 nodes take about 150 cores for the servers alone, at the production rate per node, so one 32-core machine
cannot tell whether that load holds through a storm, a large transaction, three restart waves, a crash and the loss of a zone.

1. A tenth of it first, on 20 four-core machines: how many nodes can share a machine whose cores also carry its network tunnel, and
   how long does each step take? That sizes the full run, and finds what would waste it.
2. Does the full load hold on 600 nodes?
3. Do 24 nodes back up and restore at least three times as fast as 6? On one machine all nodes share one disk and 32 cores with the object store,
   so that needs 24 two-core machines, and one storage machine for each three of them.
4. Three attempts on 600 nodes were spoiled by drivers whose own network tunnel saturated at 3,300 to 3,750 payments/s under steal time, and
   none completed its storm. Does the whole sequence hold with twice the drivers? That takes 45 more four-core machines.
