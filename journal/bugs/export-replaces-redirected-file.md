# `export /dev/stdout >> FILE` replaced the file

Found by a model tester by reading, and confirmed on real processes.

**Symptom.** The file lost its earlier content.

**Cause.** `/dev/stdout` and `/dev/fd/N` are symbolic links to the redirected file, and the target of a link is replaced atomically.

**Fix.** Any name of the standard output's file is written as for `-`, and another descriptor is appended to.

**Test.** `TestExportToDescriptorKeepsEarlierContentOfItsFile` in `e2e`. The first fix knew two names of the standard output; a model tester found two more, which `TestExportToAnyNameOfStandardOutputWritesOnlyRows` has. Another found a link to a descriptor, and a name whose format was lost; see `TestExportToLinkToDescriptorKeepsEarlierContent` and `TestExportToRedirectedFileKeepsFormatOfItsName`.

Another model tester reached a descriptor through a linked directory, a doubled slash and `/proc/thread-self`, and the file was replaced. The directory is now resolved first. `TestExportToDescriptorInLinkedDirectoryKeepsEarlierContent` fails without that.

A third entered the working directory through a link, and named `../LINK`. `filepath.Abs` joined that lexically. One function now resolves the whole path without a lexical step, also for the atomic replacement and for a dangling link. `TestOutputPathIsResolvedBelowLinkedWorkingDirectory` fails without that.
