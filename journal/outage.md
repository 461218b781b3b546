# Containing a partial outage

## The problem

With 8 of 16 partitions down at 500 payments/s, most payments on the healthy partitions failed as
overloaded, although the nodes used less CPU than before. Reading the code, and then one simulator test per
step, gave this chain:

1. A payment with one healthy and one unavailable partition locked its healthy account, and held
   it until its timeout. If it was prepared, it held it for the whole outage.
2. Others queued for those accounts. At 1,024 waiters a loop counts as overloaded, and refuses
   transactions on keys with long queues.
3. One refusal makes the client limit a partition to 64 calls, which the waiters occupied. With over
   4,096 calls in progress, mostly to unavailable partitions, it extends the limit to every partition.

So a node starts the shedding, and the client extends it to unrelated keys. Apart from that, each waiting call
retried every 40 ms, and each prepared transaction started a resolution round every 100 or 500 ms.

## Decisions

**The client parks calls behind one search.** I first planned to let one of the waiting calls do
the retries. But that call is the oldest and the next to time out, so each handover would wake the others.
A background task has no such problem.

**A transaction waits before it sends anything.** That prevents step 1, turns unknown outcomes into clean
aborts, and creates no releases or renewals. It is done in the client because a leader knows only
about the few partitions with which it shares prepared transactions.

**A leader suspends resolution, and refuses to prepare.** This covers older and short-lived clients. The
probe is `Locate`, which older leaders answer too and which is never shed. The refused commit waits 2 seconds before
its abort: an immediate one would log an entry for each of 25 reruns a second. One suspended transaction per
sweep still gets a round, because with three participants a lost message can hide an abort.

**A queue behind one unchanged holder is not load.** Without this, one prepared transaction on a busy key
restarts the chain at step 2: with everything else in place, a put of another key took 3.0 s behind 1,200
waiters (3.9 s in the release). It now takes under 100 ms.

**A limited scan counts first.** A snapshot cannot be extended, since further partitions have not kept the
rows of its instant. Buffering would need memory in proportion to the limit. So the scan finds a prefix with
linearizable reads, and counts it again in a snapshot. If one page suffices, which is the usual case,
it needs no snapshot at all. Otherwise it reads up to 16 MiB three times.

**A gateway's scan gives up its slot while only an outage delays it.** Otherwise 64 such scans block all others
of their connection. Failing or restarting them would pin the healthy partitions again on every attempt.

## Figures

In the simulator, 300 prepared transactions with waiting callers cause 48,546 messages per second in
the release, and 106 to 110 now, pings excluded.

```sh
handoffdb bench failover --faults outage --nodes 4 --server-cores 1 --background-rate 500 --fault-duration D
```

One run each, with verified data. **The machine was shared, at load averages of about 50.** The figures are
for payments on healthy partitions, and p99 is the range over ten phases.

| Build | D | Failed | p99 (control) | p99 at the return | Largest node, first to last phase |
|---|---|---|---|---|---|
| Before | 2 min | 50% | 112 to 9,789 ms (48) | 3,129 ms | 195 to 241 MB |
| Calls resume within 1 s, all waiters count as load | 2 min | 0 | 11 to 51 ms (23) | 1,937 ms | 195 to 274 MB |
| Calls resume within 1 s | 40 s | 0 | 14 to 32 ms (18) | 171 ms | 189 to 210 MB |
| Within 7 s | 40 s | 0 | 14 to 24 ms (29) | 67 ms | 184 to 205 MB |
| Final: within 4 s | 5 min | 0 | 23 to 56 ms (20) | 77 ms | 200 to 299 MB |

I expected one second to spread the waiting calls enough. But 30 seconds of them are 7,500 payments, more than
these nodes commit in a second. The return phase ends with the catch-up, so it flatters the 7 s run.

In the final run, memory reached 284 MB after 90 s and stayed between 289 and 302 MB. I presume that the rise is
the log kept for the absent replicas, and did not profile it. Server CPU stayed at 0.56 to 0.78 cores.
I did not measure the client's and the leader's changes separately in this benchmark.

## Not solved

- A client does not detect an outage in which every replica is silent, since that looks like a queue. Such calls
  resend every 8 s, and count in the backlog.
- An open transaction keeps its locks on healthy partitions until its context ends.
- One blocked prepared transaction prevents new snapshots of its whole partition.
- A leader resumes all its suspended transactions in one sweep. Their number is about three seconds of its commits
  with the unavailable partition.
