# Open: a declined payment keeps its locks while two partitions cannot reach each other

**Found by** a model tester. It is a cost of the fix of [the half payment](shed-prepared-commit-leaves-half-payment.md); b5b7aaa does not have it.

**How it shows.** The majorities of two partitions are on different sides of a cut, and the client reaches both. A payment between them fails its floor. The payee stays locked until the cut ends, and its leader then aborts further payments between the two partitions. No row or answer is wrong.

**Cause.** A prepared participant aborts only once it has read the abort from another partition's record, and no message passes between them.

**Why the fix stays.** The half payment is worse.

**Option, not built.** The partition that logs an abort could mark it with its ID, and a participant that lists this partition could accept the mark from a client. That would also save a round trip. But the abort would again rest on what a client sends, unless the mark cannot be forged, for which the nodes have no common secret yet.
