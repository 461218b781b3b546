// Package restore executes a partition's part in the restore of a backup.
//
// A restore first takes the restore lock of every partition through its log (api.RestoreFence), which
// aborts the open transactions and refuses all applications. A split copies the lock to the child. Once
// the earlier prepared and large transactions have ended, the restore reads and writes rows without
// locks or outcomes, so a repeated request is harmless. It then releases the lock.
//
// The metadata partition records the restore's phase, and gives each run a new generation. A partition
// refuses the requests of an earlier generation. It also refuses to release its lock if it has lost data
// since the restore verified the rows.
//
// A restored cluster has the rows of the original but not its outcomes. The api.RestoreBoundary that is
// logged with the lock tells package txn which unknown transactions may have their effects in those
// rows, and so must not be reported as aborted. It never falls, since earlier answers rely on it.
package restore
