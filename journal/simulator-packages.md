# The simulator's tests as packages

**Problem.** One package had 187 test files and 448 tests, of which only the overload scripts ran in parallel. Every test could use every helper, and every planted bug recompiled all of them.

**Choice.** A throwaway `go/types` program assigned each test to a subsystem, and each helper to the only subsystem that reaches it. Helpers that several reach moved to package `sim` and were exported. A helper method that only one subsystem uses became a function there. The random scenarios share the package `seeds` with the planted bugs, which build and run them.

**Rejected.** Exporting every identifier would have been simpler, but hides which part is an interface.

**Wrong guess.** The program added `t.Parallel` to each test that did not begin with it. One helper called it too, so `sim/admission` panicked until that call was removed.

**Found on the way.** One of 63 traces differed between two runs of the same build, because a node logged health changes in map order. The trace hash omits log lines, so `TestSeedReplaysExactly` had not noticed.
