# A manifest write ended a node that still had its reserve file

Found by a model tester, in 4 of 132 disks that another program filled while rows with 4 KB keys were written.

**Cause.** The log and the blob files release the reserve and write again. The manifest did not, and Pebble treats its error as fatal.

**Fix.** It shares the blob files' loop, with three repetitions. After those the node exits, as the manual says.

**Test.** `TestFlushSurvivesENOSPCOfManifestWhileReserveRemains` ended the process before the fix.
