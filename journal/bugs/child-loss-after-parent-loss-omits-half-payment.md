# The report omitted a half-lost payment if a child was lost after its parent

- **Found by:** a model tester, on real processes, in 3 of 3 runs and in 11 payments under random losses.
- **Symptom:** A payment committed on partitions 1 and 2, and a split moved its credit to partition 3. Partition 2 was lost, and later partition 3. The second report had neither the payment nor a span, although partition 1 retained its record.
- **Cause:** The commits from before a split were read only from the child's ancestors, and the first loss had removed those records.
- **Fix:** If such an ancestor has ever been resumed, every partition also lists its commits with that ancestor.
- **Cost:** The report has more transactions that are complete.
- **Test:** `TestReportOfLostChildListsPaymentWhoseRecordItsParentLostEarlier` fails without the fix. The reproduction passes.
