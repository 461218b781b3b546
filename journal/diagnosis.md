# Diagnosis

## Problem

Tried as an operator would, the product could not say why a payment was slow. `txn list` showed a blocker's ID, but no key, client or idle time, and only while a waiter was queued. Nothing showed a hot key, and a slow disk appeared only in a column of `node list`.

## Decisions

**Requests to nodes, as a field of the status request.** `txn list` goes through every partition's leader, which is slow or impossible in the cases that matter. A field of `GetNodeStatus` needs no leader, and a node of the release ignores it and still answers.

**Rates are kept on the node.** Two samples by the command would add a second to it and to `partition list`. `metrics.RateMeter` is updated by ticks and turns that happen anyway, so an idle partition still has no timer.

**A hot key is measured by its turns, not by its waits.** The count or the sum of the waits cannot tell a hot key from a key behind one abandoned holder: both have many long waits. A turn is the time between two grants while there are waiters, which the key queues measure already. Each counts with the queue's estimate, which ignores outliers, so one stall does not make a key hot. The thresholds (500 ms, and a third of the contended time) are a judgement. In the simulator, a key with a tenth of 250 payments per second is no finding, and one with 150 per second is.

**A holder is marked when a waiter arrives.** Waiters with short deadlines leave, so a sample of the current waits often misses the holder. A holder that has blocked nobody is listed, but is no finding: idle transactions are legitimate. Keep-alives do not end the idle time, since a leaked transaction of a live client sends them. A holder that itself waits on another partition is not the cause.

**The client is the connection.** Its name is built once, in the handshake, from the program, the address and the certificate. A name in every request would cost bytes and an allocation per payment. Only a gateway's statements carry their caller. The handoff does not carry names, to keep its size. The price is that an idle gateway transaction has none after a switch.

**Phases are kept for all transactions.** Whether one will be slow is known only at its end. The cost is 88 bytes in the context and a few additions with the loop's cached time. Everything else is allocated at the first lock wait. The wait for a permit happens in the client, so the client reports it. Deriving it from the ID's start time would measure clock skew.

**Overload is the share of time without a free permit.** Refusals start only after seconds of overload, and also count full disks and single transactions at a limit.

## Measurements

The machine was shared, with a load of 70 to 100 on 32 cores. The comparison is `bench payments --server-cores 2 --duration 8s --accounts 100000`, against the same source without the recording, in alternating runs.

| Series | Payments per core-second without | With | Means |
|---|---|---|---|
| First version, with `--old-ledger-rows 1` | 6,961, 6,228, 6,327, 6,688 | 6,151, 6,035, 6,063, 6,897 | −4.0% |
| Final version | 6,108, 6,148, 6,439, 6,593, 6,706, 6,604, 6,217, 6,540 | 6,835, 6,020, 6,225, 6,336, 6,046, 6,795, 6,617, 6,887 | +0.8% |

Runs of one build differ by up to 14%, so neither series resolves 2%. The profile of a saturated cluster does: the recording functions have 0.72% of the servers' samples, and the whole allocation of contexts, which grew, has 0.44%. In the first version, `enterPhase` had 0.5%, nearly all in its own few instructions. The timeline then lay at the end of the context, and now lies next to the state.

With 600 simulated nodes and 30,000 partitions, the command takes 21 ms of simulated time, and 2.04 s with three frozen nodes. On real processes, a delay of 100 ms in one node's syncs was named within 3 seconds.

## Wrong guesses

One survey seemed enough. With frozen nodes, however, the answers are 2 seconds old when the command ends, and a leader that had just lost its majority still counted as serving. A test on real processes found that. The command now takes the overview of `partition list`, and then asks the nodes that answered for their diagnostics and a fresh status.

## Not covered

- Waits for range locks are listed with the start of the range, but are not counted as contended keys.
- Reads outside transactions are not in the lists.
- The automated tests of slow disks, overload and lag run only in the simulator.
