# `Snapshot.Close` released nothing on the child of a split

Found by a model tester, on real processes.

**Symptom.** The child kept the pins of 1,024 closed snapshots, and refused new ones.

**Cause.** A child inherits all pins, even of snapshots outside its range, and the parent did not report the split to an `Unpin`.

**Fix.** The [repeated `Unpin`](snapshot-close-lost-after-leader-stop.md) has the range generation from before the first pin, and follows every split of that range.

**Test.** Those of that fix.
