# Dividing the Go client

## Problem

`client` held the public API, the transaction driver, and three background tasks that reached everything through a pointer to `Client`. The permit queue in `router` likewise used the fields of `Router` and of its cache. Session leases will replace the renewals, and a new admission rule the queue, so both needed a boundary.

## Options for the driver

The plan was to move the whole driver to `internal/txnclient`. Each exported name of `client`, its error identity and its `go doc` text had to stay. The first two options were judged by reading, and not built.

| Option | Result |
|---|---|
| Move it, and alias the types in `client` | `go doc` shows neither the methods nor the fields of an alias |
| Move it, and wrap the types | The driver creates and inspects the public errors, and takes and returns `Operation`, `Value` and `Status`. Each would exist twice, with a conversion, also inside wrapped and joined errors. Every method would get a forwarding twin |
| Keep it, and move the parts with their own state (chosen) | `Renewer`, `Releaser`, `Pins`, the token encodings and `UnansweredStatements` use no public type |

The `*Detached` methods stay with the driver: they are released, and they resume a `Txn`.

## The permit queue

`router/permits` sees the cache through `Routes` and `Partition`. The probe pacer and the watcher list, which both sides use, became packages; a `Watch` method that returns a closure would have allocated for each waiting call. A refusal by the queue has its own error type, and is no longer a flag on the error for a node's response.

## Checks

`go doc -all ./client` and the simulator's traces are identical before and after. `BenchmarkPayment` has 29 allocations per payment in both.
