# A restore reported a key whose delete was acknowledged

`TestRestoreExpiresEarlierCommitsOfItsTarget` failed once on two cores: after a split and a `Delete`, `backup restore` said that the cluster had that key. 240 reruns passed.

The restore first checks without its lock that the cluster is empty, so that a mistaken command aborts nobody's transactions. That read took no locks and ignored prepare records. A commit on two partitions, which a stale route after a split also causes, is acknowledged once it is prepared, so the read could precede the apply. The result was a wrong refusal; the check under the lock always waited.

The read is now shed, and retried, while a prepared transaction deletes one of its rows. Waiting for every prepared transaction would never end on a busy cluster, where the refusal matters most. `TestReadWithoutLockWaitsForPreparedDelete` fails without the change. The one failure left no trace. `TestRestoreCheckSeesAcknowledgedDeleteAfterSplit` later repeated its split, stale route and delete in the simulator, with the outcome withheld. The delete is prepared on both halves, and the check returns the key only without the change.
