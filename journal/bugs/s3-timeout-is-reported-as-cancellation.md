# A timeout of S3 was reported as `context canceled`

**Found by** a model tester, in the status of an archive whose uploads stalled.

**Cause.** The S3 client returns the error of its context, and not the cause.

**Fix.** Each request with an idle timeout reports that cause. It costs nothing.

**Test.** `TestSilentServerIsReportedAsTimeout`.
