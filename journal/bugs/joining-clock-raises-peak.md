# Refuted: a joining node's fast clock enters the peak

**Lead,** from reading. A node that knows only itself records its own clock in `wallclock.Peak`, which the pings spread and which never falls. A joining node might be in that state until its first gossip.

**Evidence.** It never is. `bootstrap` initializes the engine of a joining or emptied node with the members that its registration returns, so the first tick has the true node count. The peak then takes a time only together with a peer's sample: the lower of two clocks, or a median.

**Test.** `TestFastClockOfJoiningNodeDoesNotRaisePeak` starts a node with an empty disk and a clock that is an hour ahead, beside one, two and three others, and watches all pings. It passes without a change.
