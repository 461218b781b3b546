# An unreferenced piece hid a lost one from the nodes, and from `--keep`

**Found by** a model tester, on real processes.

**Symptom.** A node crashed during a base copy, which then completed. The destination later lost one piece. The lag stayed below 2 s, `--keep` deleted the previous generation, `archive stop` succeeded, and nothing could be restored.

**Cause.** The nodes cannot decrypt a manifest, so their check counted a shard's pieces. A task that moves leaves pieces that no manifest names, and each made up for one loss.

**Fix.** Before a manifest, the task writes an empty object with the name of each of its pieces, below `G/references/`. The periodic check, `start`, `stop` and the deletion require every referenced piece of the manifest that a restore would read.

**Rejected.** The first attempt was one list per manifest, in plain text. It passed the tester's script, but broke the tested rule that every object except the label is encrypted. A hash of the names cannot be compared with a listing that has further names. The count at a shard's completion misses a piece that a paused node uploads later. Names in the metadata partition would add megabytes for a large cluster, and may describe another manifest than a restore reads.

**Cost.** One more small upload per piece, and one more listing per shard and check. A base copy that a node of format version 4 wrote has no references, and is only counted until the next one.

**Test.** `TestUnreferencedPieceHidesNoLostPiece` in `internal/admin/backup/archive`, which fails without the references.
