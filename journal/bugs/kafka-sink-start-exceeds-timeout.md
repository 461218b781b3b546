# After a week, the Kafka sink could not read its cursor within its timeout

Found by a model tester, on real processes.

**Symptom.** With 650 MB in the cursor topic's active segment, every start failed after 30 s, although each fetch succeeded.

**Cause.** One timeout covered the whole read, and Kafka does not compact the active segment, which holds 1 GiB by default.

**Fix.** The timeout applies to each fetch, a fetch takes 4 MiB, and a created topic has segments of 16 MiB.

**Test.** `TestTimeoutAppliesToEachFetchOfCursors` in `kafkasink`.
