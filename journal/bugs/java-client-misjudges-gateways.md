# The Java client stayed on a cut-off gateway, and left a busy one

Found by model testers, as three bugs on real processes. Released clients keep them.

| Symptom | Cause | Fix |
|---|---|---|
| An initial scan that filled a link of 50 Mbit/s restarted for ever | Health checks waited behind its rows, and its messages did not count as signs of life | They count, and each stream that is left without a new cursor doubles the tolerated silence |
| A feed on a cut-off node failed after 30 s | That node passes health checks, and only calls had a timeout per gateway | Feeds and calls share `GatewayPool.checkWait` |
| With a timeout of 1.5 s, a third of all reads timed out for as long as a node was cut off | Only one call that waited for 2 s degraded a gateway | So do calls that time out over 2 s without an answer in between |

**Cost.** A feed that stalls for another reason, such as a partition without a majority, changes gateways after 2, 4 and 8 s, and marks each as degraded. An initial scan then restarts. With the default timeout and several gateways, a feed's first message must arrive within 16 s instead of 30.

**Tests.** The three of `GatewayChoiceTest`.
