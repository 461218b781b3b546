# A voter with a round trip over 650 ms counted as cut off

Found by a model tester, on real processes.

## Symptom

After a zone had returned, 24 of 48 partitions committed nothing for as long as one of their voters had a round trip of 800 ms. `node list` suggested a recovery without that live node.

## Cause

The failure detector ignored each echo that was older than 650 ms. The peer was then unreachable, so it got no append, and counted in no majority. A restarted node could not connect to it either, since each dial timed out after 700 ms.

## Fix

The part of a lasting round trip above 200 ms no longer counts towards an echo's age, up to 10 s. A round trip has lasted once four spaced measurements show it, so the pings that arrive together after an outage prove nothing. A peer whose echoes stop advancing is suspected within 650 ms, as before.

The slow node finds itself degraded, and hands off its leaders. The timeouts of that switch include the round trip.

A dial's timeout doubles after each expiry, up to 5 s, and otherwise follows the last handshake. A connection's user timeout includes two round trips of its dial.

| Option | Verdict |
|---|---|
| Count a late peer as stalled | The slow node sees all its peers as late, and would campaign against their leaders. A stalled node also never campaigns, although it may hold the only current log |
| Fixed timeouts of 5 and 10 s for connections | They would delay the use of a healed network by as much |

## Still open

With a round trip of 3 s on real sockets, the 24 partitions still stopped for 32 s. The dials took 11 to 15 s to reach a sufficient timeout, and the peer was then suspected every few seconds although its connection stayed up. TCP probably takes the delay for losses, and delivers the pings in batches. Adding the round trip to the echo's timeout made those suspicions rarer but left the gap at 32 s, so I removed it.

A later change tolerates the batches after all: a lasting round trip above 650 ms extends both the echo's timeout and that of silence, and delays the detection of that peer's failure by as much. `TestPeerWithRoundTripOfSecondsIsNotSuspected` fails without it. It was not run on real sockets, for lack of `netem`, and leaves the dials as they were.

## Cost

A node whose round trip is above 200 ms is suspected later by the difference, at most 650 ms after its last echo has arrived. During an outage, a link buffers messages for up to 5 s instead of 0.7 s.

## Tests

`TestVoterWithLongRoundTripCompletesMajority` failed at 800 ms and 2 s before the fix. `TestLeaderWithLongRoundTripHandsOff` and `TestDialTimeoutFollowsRoundTrip` cover the rest. On real processes, the longest gap fell from over 30 s to 3.6 and 3.8 s.
