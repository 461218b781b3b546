# A backup by the command of format version 2 omitted its sources

**Found by** a model tester who tried the fix of [a restore back into the original](restore-back-into-original-misreports-outcomes.md).

**Symptom.** A backup of one cluster was restored into a second. The command of format version 2 backed that up, and the result was restored
into the emptied first cluster. That then answered `committed` for a credit whose effects were absent.

**Cause.** That command ignores `Response.source_tags`, and writes the same manifest as for a cluster without sources. The target kept
answering from its own records, although the restore had replaced their effects.

**Fix.** Under the fence, once the cluster is known to be empty, each partition stores its clock. A commit up to that timestamp is
`expired` from then on. Later commits have higher timestamps whatever the clocks, so no new transaction is refused. A resent commit finds
its record or the watermark, as before. This needs format version 3 in the target, and nothing from the backup or the command.

Three ways to refuse the restore were rejected:

- Refusing that command's backups of a restored cluster would stop working backup jobs.
- Refusing all backups of version 2 would make stored data unusable.
- Refusing a target that has ever committed would also refuse an unrelated cluster that was tested and emptied.

**What remains.** If the target also runs on old copies of all its disks, neither it nor such a backup holds any evidence of the later commits.

**Cost.** The commits of a cluster that was tested and emptied are `expired` after a restore, also after one that was abandoned while it wrote.

**Test.** `TestRestoreExpiresEarlierCommitsOfItsTarget` in `e2e` failed before the fix. The reproduction passes.
