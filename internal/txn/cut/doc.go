// Package cut gives a snapshot a timestamp that respects real time, whatever the clocks.
//
// With skewed clocks, an arbitrary timestamp could include a commit and exclude one that was
// acknowledged before it began. A cut is a timestamp that divides the commits of a snapshot's
// range at one real instant.
//
// Invariant: a commit that was acknowledged before that instant is at or below the cut, and one
// that begins after it is above. No response to another pin of the snapshot exceeds the cut.
//
// # Steps
//
// The partition with the end of the range is the coordinator, and returns the cut in response to
// its pin. A range of one partition without prepared writers needs none.
//
//  1. Survey: each leader that has the pin joins the group of its event loop.
//  2. Probe: each group confirms that it still has them, so that a known outage delays no commit.
//  3. Barrier (CUT_STEP_HOLD): each group delays its new commit and prepare records, and reports its
//     highest clock. The cut's instant is when the last one does.
//  4. The other participants of prepared writers report their clocks, since those transactions may be
//     acknowledged already. Those without the record log the highest clock.
//  5. Release: each group confirms that it has admitted no commit in between, and resumes above that clock.
//  6. Confirm: each partition logs that clock, which proves that it has had no other leader. A loop
//     logs 32 at a time, while commits continue.
//
// Commits wait only during steps 3 to 5, whose cost depends on the number of loops and prepared writers.
//
// # Bounds on the delay of commits
//
// A barrier ends by itself after 100 ms, 20 µs per group and 16 round trips of the probe, which
// doubles up to four times after attempts that outlast it. A node also ends its barriers when it
// detects the failure of a peer, once for each peer and cut. A coordinator starts its barriers in
// batches, and pauses after each for as long as it took. Once a commit has waited for about four round
// trips, but at least 5 and at most 300 ms, no barrier that is later by the wall clock begins ahead of it.
//
// # Failures
//
// The coordinator repeats an attempt after a commit beyond the timeout, a switch or split before the
// release, or a failover before the partition has logged the cut. A planned switch therefore waits up
// to a second for earlier cuts, while it serves. A client that has waited for 500 ms polls the
// coordinator, and relays its requests to the partitions that it cannot reach. A pin that expires
// before its response arrives returns a later clock when it is resent, so the client and the nodes
// refuse any timestamp above the cut.
package cut
