# Transactions aborted while their renewals and commits were unread

**Open.** The change below is commit aad0dd9. It is withdrawn, with its tests, until it is verified.

Found by a model tester. Of 60,000 simultaneous two-partition commits on three nodes that shared two processors, 13,161 aborted
as settled and 5,809 as timed out.

**Cause.** A node with a backlog stops reading its clients, but the idle timeout and the 2 s after which a prepared participant
settles the others kept running.

**Fix.** `InputLag` records for how long the node has been behind. From 1 s on, idle time does not advance, the sweep does not
settle, and another participant's query does not settle an open context, except for a conflict. All 60,000 then committed, in one run.

**Cost.** A crashed client's locks can stay for a further minute of such a lag. After that minute the timers run again.

**Tests.** `TestTransactionSurvivesWhileItsRenewalsAreUnread` and `TestUnreadCommitIsSettledOnlyForConflict`.
