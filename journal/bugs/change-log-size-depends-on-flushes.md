# Replicas disagreed about the size of a change log

**Found by** seed 30 of `TestFeedSeeds`, once its transfers also wrote intents.

**Symptom.** The replicated states of one partition differed in a segment's byte count. Only the leader's choice of a trim reads it.

**Cause.** A segment counted a header per record, and a flush ends a record. Replicas flush at different times.

**Fix.** It counts a fixed share per change.
