# Transactions aborted while their renewals and commits were unread

Found by a model tester. Of 60,000 simultaneous two-partition commits on three nodes that shared two processors, 13,161 aborted
as settled and 5,809 as timed out.

**Cause.** A node with a backlog stops reading its clients, but the idle timeout and the 2 s after which a prepared participant
settles the others kept running.

**Fix.** An `inputlag.Meter` records the pauses of each connection's reader, and a context remembers the meter of its latest request.
During a lag the context does not expire, and another participant's query does not settle it, except for a conflict. The
delay of the loop's queue is no idle time either. A context without a known connection, as after a handoff, uses the meter of the
whole node for at most a minute.

**What failed.** One meter for the node (commit aad0dd9) let any client retain the locks of a crashed one. With a lag that ended a second
after its last pause, 483 of 20,000 commits were still settled: the client was short of processors too, and left gaps of up to 5 s. A
long lag now ends later, and the prepared participant also waits for its own connection.

**Cost.** The locks of a client that crashes during a lag stay until 5 s after its last request is read. A context is 8 bytes larger.

**Tests.** `internal/txn/client_monitor_test.go` and `internal/server/input_lag_test.go`.

**Result.** Of 20,000 such commits, 5,739 aborted before the fix, and 483 and 0 with the lag that ended after a second. With the final rule, all of 60,000 committed, in 12 s.
