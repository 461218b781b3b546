# The report named no span for records that an earlier loss had removed

- **Found by:** a model tester, on real processes, in 3 of 3 runs.
- **Symptom:** Two splits moved both halves of a payment to children, 60,000 transactions after it. The parent was lost and recovered, and later one child. The second report had neither the half payment nor a span.
- **Cause:** A `split` span needed an ancestor that the same plan lost.
- **Fix:** A range with an incomplete inheritance also gets one if an ancestor has an earlier loss time, and any partition now resumes from before that time.
- **Cost:** Later reports repeat such a span, also if its transactions are complete.
- **Test:** `TestReportNamesSpanWhoseRecordsAnEarlierLossRemoved` fails without the fix. In the reproduction, the span has the surviving half.
