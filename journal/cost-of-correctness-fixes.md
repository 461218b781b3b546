# What the correctness fixes cost a payment

The release b5b7aaa and commit 4f9b9e3 ran alternately, three times each, on an otherwise idle 32-core virtual machine. The fixes were measured together, not one by one. Each file in `bugs/` names its own share.

| Measure | b5b7aaa | 4f9b9e3 |
|---|---|---|
| Payments per server core-second | 6,996, 7,790, 8,874 | 7,033, 7,223, 8,039 |
| Slowest payment at that saturation, ms | 372, 339, 135 | 570, 345, 300 |
| One payment with the Go client, ms | 1.52, 1.56, 1.60 | 1.73, 1.71, 1.80 |
| One payment through the gateway, ms | 3.08, 2.65, 2.94 | 3.83, 3.92, 4.00 |

```sh
handoffdb bench payments --server-cores 2 --duration 15s
go test ./e2e -run '^$' -bench PaymentLatency
```

The median throughput is 7% lower, which is within the spread of either build. An earlier comparison with 1645e32, on a noisier host, gave 7,091, 6,642 and 6,998 against 8,917, 6,222 and 8,109.

The latencies are outside the spread. The gateway's first `Execute` waits for one more replication round, for its statement marker. The Go client's 0.2 ms were not profiled; the log's write of a sync marker after each sync is a candidate.

## Later fixes

Each pair ran alternately with the first command above. No later commit is slower beyond the spread.

| Earlier commit | Payments per core-second | Later commit | Payments per core-second |
|---|---|---|---|
| 3034c52 | 8,043, 9,239, 8,953 | cb36b1a | 8,791, 9,112, 8,720 |
| cb36b1a | 6,546, 8,804, 8,295 | 85729b7 | 7,774, 8,570, 7,346 |
| cb36b1a | 6,611, 7,655, 7,471 | c247b54 | 8,776, 7,448, 6,875 |
| cb36b1a | 6,399, 7,552, 7,760 | 3fcc494 | 7,826, 7,308, 8,463 |
| ad9ad80 | 6,136, 6,762, 6,755 | 7e07995 | 6,441, 7,713, 7,745 |
