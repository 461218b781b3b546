# A client that was cut from one leader kept locking healthy partitions

- **Found by:** a model tester, on real processes, in 2 of 2 runs, and in one with the release.
- **Symptom:** The link between one client and one node was cut. That client kept starting payments between a reachable key and that node's keys. Another client's payments on the reachable key fell from 170 to between 1 and 3 per 10 s, for the whole cut of 48 s.
- **Cause:** `handleProbeResult` ended the series of failures whenever a follower named a leader, even one whose connection had failed. The partition never counted as unavailable, so the client never held its statements back.
- **Fix:** Such a probe counts as a failure. The other client recovered about 16 s after the cut began, in 2 of 2 runs.
- **Cost:** Calls now resume gradually after such a cut, as after any outage. After a cut of 16 s at 300 payments per second, a second model tester saw the backlog end after 3.7 to 4.9 s instead of 1.2 to 1.7 s, and about 500 more of 8,100 payments miss their deadline of 5 s.
- **Test:** `TestLeaderWithFailedConnectionIsUnavailableAlthoughFollowersNameIt` fails without that fix.

## The first 15 seconds

A silent connection fails only after 10 s, and until then a cut looked like a lock wait. Holding back new transactions was not enough either: those that had begun kept their locks, since the client's renewals reached the healthy leader.

- **Detection:** once a follower names a leader that has been silent for 0.8 s, one task per node pings it. Every second ping uses the renewals' connection, so a large message or a node that has stopped reading is no cut. The timeout is 1 s plus four recent round trips.
- **A starved client** nearly reached that timeout, with pings of 4.1 of 5.2 s and 5.4 of 7.8 s among 60,000 active transactions. One earlier run had six timeouts, which I could not attribute. Any answer of the node now restarts the timeout, and the round trip is the longest of any node in the last 5 s (`TestLeaderThatAnswersCallsButNoPingsIsNotCutOff`).
- **Open transactions** with locks on another node abort, and `Run` waits for the link before the rerun. That needs a second answer of a follower after the detection. Otherwise a stale route to a dead leader would abort transactions that survive its failover.
- **Commits in progress** were a wrong guess: I expected the participants to resolve them. They do, but 2 s after each prepare, and the 36 commits that were queued for the key took turns. The client now sends the reachable participants an abort without a receipt, which only forces the outcome.
- **A model tester's leads:** such a commit reported `ErrRolledBack`, and now reports `ErrTimeout` (`TestCommitThatYieldsToCutReportsTimeout`). Refusals as overloaded during a cut are calls that wait for a permit of the cut node. In the simulator, at 2,000 payments per second, they fell from 1,491 to 611, and no payment without that node failed.
- **Two regressions, found by a model tester on real processes.** A cut of 1.3 s stayed in the node's round trip, so the next was detected after 5.5 s. A slow ping now counts only as far as a second one confirms it, and for 5 s (`TestShortCutDoesNotDelayDetectionOfNextOne`). And a read of 3 MiB from a distant leader counted as a cut, since the second connection's dial shared its queue. Progress is now the connection's bytes instead of its whole answers (`TestPartOfLargeMessageIsProgress`). Those of a large request count only on Linux.
- **A third regression, from the same tester:** with 1,000 clients, an overloaded leader left pings unanswered for seconds, and 20 to 26% of 8,000 started transactions aborted. Exempting the ping from the node's pause left 644. My mistake was to take any timeout as proof of a cut. It now also needs two unacknowledged retransmissions, which neither a busy node nor a starved client causes. None aborted in the tester's script (`TestOverloadedLeaderIsNotCutOff`). The run with resets in the table precedes that, and no longer holds.
- **Rejected:** ending the renewals instead of aborting would spare transactions that block nobody. But each new one would hold its first lock for 1.5 s.
- **After the cut,** TCP's backoff delayed the client by up to the cut's length. While the kernel reports three retransmissions in a row, and during a dial, the client tries a new socket every 500 ms. It gives up the old one only once that has succeeded. A paused node's kernel acknowledges, so pauses cause no dials.

On real processes, two clients paid from three keys at 20 payments per second each, and `nft` dropped one's packets to the other partition's leader. One run each, on busy CPUs:

| Client and cut | The other client's slowest payment: first second, second second, rest of the cut, after it | The cut client's first payment ends after |
|---|---|---|
| Before, 7 s | 9.97 s, 9.19 s, 8.34 s, 2.87 s | 10.1 s |
| After, 7 s | 1.75 s, 0.90 s, 32 ms, 1.46 s | 7.4 s |
| After, 18 s | 1.69 s, 0.91 s, 20 ms, 0.89 s | 18.2 s |
| After, 7 s of resets | 1.71 s, 0.88 s, 34 ms, 0.15 s | 7.8 s |

The delay after the cut is the backlog of 140 or more older payments on three keys.

- **Cost:** a transaction on several nodes no longer survives a cut of over 2 s from a leader that it waits for. A call that waits for 0.8 s causes a ping, at most about two per node and second.
- **What remains:** released clients; systems other than Linux; cuts without retransmissions, such as resets, a proxy that acknowledges, or a connection that is still dialing.
- **Tests:** `TestClientCutFromOneLeaderDelaysNoOtherClient` and `TestCutAbortsOnlyExpiringTransactionWithLocksOnOtherNodes` fail without the fix, as do `TestRetransmittingConnectionIsReplacedOnceNewOneSucceeds` and `TestDialDuringCutEndsSoonAfterIt`. `TestDistantLeaderOfNearbyFollowersServesClient` guards the timeout.
