# Where the time goes at full size

## Questions

The main job takes about 180 cores for its servers alone, so one machine cannot run it.

1. A rehearsal on a twentieth of the machines: does the measurement work there, can four nodes share a machine, and how many payments does one driver's network carry?
2. On 600 nodes: how far is a payment from the bare round trips and syncs of the same machines, what do the machines do meanwhile, and who is last in each phase?
3. Do the fixes for lost handoffs, slow clients and slow links remove the failures of [the earlier runs](full-scale.md)?
