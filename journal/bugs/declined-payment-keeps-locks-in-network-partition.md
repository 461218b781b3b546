# A declined payment kept its locks while two partitions could not reach each other

**Found by** a model tester. It came with the fix of [the half payment](shed-prepared-commit-leaves-half-payment.md); b5b7aaa does not have it.

**How it showed.** The majorities of two partitions were on different sides of a cut, and the client reached both. A payment between them failed its floor. The payee stayed locked until the cut ended, and its leader then aborted further payments between the two partitions. No row or answer was wrong.

**Cause.** A prepared participant aborted only once it had read the abort from another partition's record, and no message passed between them.

**Fix.** A leader that answers from an applied abort record adds a receipt, which is a hash of the transaction's ID and its own. The client passes that outcome on in `Finish`, and repeats the receipt in `Release`. A prepared participant aborts on the receipt of a partition that its record lists. Any other report still only makes it ask.

The receipt has no secret. It guards against a client's wrong conclusion, which caused the half payment. A `reader` may send neither request, and any other role can write the rows directly.

**Cost.** It needs format version 3, since a released leader refuses a `Finish` with a new field. An aborted answer has 9 more bytes, and a `Release` 8 per transaction. A declined payment saves a status query.

**What remains.** A refusal without a record, such as for overload, has no receipt. The other partition then waits for the cut to end, as it does if the client crashes.

**Tests.** `TestDeclinedPaymentReleasesLocksWithoutCallsBetweenPartitions` in the simulator fails without receipts. `TestOnlyReceiptOfAnotherParticipantAbortsPreparedTransaction` covers wrong ones.
