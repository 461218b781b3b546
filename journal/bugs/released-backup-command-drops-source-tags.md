# A backup by the command of format version 2 omits its sources

**Open.** Found by a model tester who tried the fix of [a restore back into the original](restore-back-into-original-misreports-outcomes.md).

## Symptom

A backup of one cluster was restored into a second. The command of format version 2 backed that up, and the result was restored
into the emptied first cluster. That then answered `committed` for a credit whose effects were absent.

## Cause

That command ignores `Response.source_tags`, and writes the same manifest as for a cluster without sources.

## Fixes considered

None was implemented.

- Refusing that command's backups of a restored cluster would stop working backup jobs.
- Refusing all backups of version 2 would make stored data unusable.
- Refusing a target that has ever committed would also refuse an unrelated cluster that was tested and emptied, which a
  restore accepts. Its outcomes are purged after the retention, too.

The manual names the case. A target founded on empty data directories is never affected.

## Tests

The script of this name in `e2e/knownissues` fails as expected.
