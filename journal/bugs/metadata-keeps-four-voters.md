# The metadata partition kept four voters, two of them in one zone

**Found by** `TestDeadNodeIsReplacedWithinItsZone`, after the metadata partition got five voters on five nodes.

**Symptom.** One of five nodes in three zones died. The partition stayed at four voters, so the loss of one more zone would have stopped it. Three would have survived that.

**Cause.** The voter count included members that were due for replacement.

**Fix.** It excludes them, so the partition returns to three voters until a fifth node runs again.
