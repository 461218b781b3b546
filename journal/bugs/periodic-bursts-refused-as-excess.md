# An idle cluster refused a distant client's periodic bursts

- **Found by:** a model tester, on real processes, as a regression of the [early refusals](overload-leaves-outcomes-unknown.md).
- **Symptom:** With a round trip of 200 ms and a timeout of 1 s, 5% of 400 puts every 300 ms were refused, and a quarter for good after one overload.
- **Cause:** Calls that left the queue on assumed permits counted as arrivals, but not as served. Nothing ended an excess while bursts kept arriving, and its shorter wait was below one round trip.
- **Fix:** Those permits count, and a loop that grants all of 64 or more requested permits ends the excess.
- **What failed:** Ending it on any complete grant lost the measurement at each switch, where the first request is for one permit.
- **Test:** `TestCompleteGrantEndsExcess` fails without the fix. The reproduction refused 10 to 17 of 20,000 in three runs on a busy machine, against 0 to 77 without the detector. Three overloads with drains still left no outcome unknown.
