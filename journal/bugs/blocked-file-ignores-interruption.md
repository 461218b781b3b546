# A blocked file made commands ignore a signal, and kept canceled tasks alive

**Found by** reading, for the rule that every long command can be interrupted, and for pipes also by a model tester.

**Symptom.** `import` from a silent pipe, `export` into a full one, and `backup create`, `verify` and `restore` on a mount without its server ignored the first signal. The second ended them with their snapshot open and their sort files in the temporary directory. On a node, a base task that had moved away kept renewing its snapshot, so its partition retained overwritten rows until the mount returned.

**Cause.** A context cannot end a system call.

**Fix.** Package `interruptible` runs each such call in a goroutine, which the caller abandons half a second after the end of its context. The directory store, the data files of a backup, and the streams of `import` and `export` use it. The progress line names a blocked path, or points to `diagnose` after 5 s without a change.

**Second fix.** On a hung mount, `export` still ignored the signal while it resolved its path, or created, closed, synced or removed its temporary file. So did the first pass of `import`, which also reported nothing while it opened its file. Those calls are now interruptible too. A mount that answers nothing cannot remove the temporary file, so the error names it. `TestOneSignalEndsImportAndExportOnHungMount` failed in all five cases before. It needs the right to mount a FUSE file system, and is skipped otherwise.

**Cost.** One goroutine and one copy per block of 64 to 256 KB.

**Test.** `TestOneSignalEndsCommandsWhoseFilesBlock` in `e2e`.
