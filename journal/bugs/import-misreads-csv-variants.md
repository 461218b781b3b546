# `import` misread four ordinary forms of CSV

Three were found by a model tester on real processes, and the last by reading.

**Symptom.** With the line ending CR CR LF, each value ended with CR. Without a header, `Doe,Jo<TAB>100` was divided at the comma. A repeated header `Key,Value` became a row, and with `--no-header` so did a spreadsheet's `sep=;` line.

**Cause.** `encoding/csv` keeps a CR outside quotes. A first comma won against any other delimiter. The test for a repeated header was case-sensitive, although the header's parser is not. The `sep=` line was skipped only before a header.

**Fix.** A CR outside quotes must precede LF. Dropping it was rejected, since the program that writes such endings changes those inside quotes too. A first row with a tab and another delimiter is refused as ambiguous. Both tests of column names share `findColumn`; a row `Key,Value,` of an earlier export is still data, as its empty third field shows. `sep=` is skipped as the first record, and refused later unless the row has an encoding field, as an exported one does. At first only a file without a header refused it; `TestDeclaredDelimiterAfterHeaderIsRefused` showed that one with a header stored it.

**Test.** `TestAmbiguousCSVIsRefused` in `bulk/rowfile`. A second tester saw `SEP=` and the byte order mark of a concatenated file stored as data; see `TestMarksOfSpreadsheetsAreNoData`.
