# A stalled log collector stopped every node that logged a line

Found by a model tester, on real processes.

## Symptom

The standard error of the nodes was a full pipe. After one node was killed, the other two committed nothing, and did not exit.

## Cause

Event loops wrote their log lines to standard error synchronously.

## Fix

All lines pass through a queue of 4 MiB, which drops and counts what does not fit. An exit waits up to 2 s for it. A line waits
up to 5 ms for an idle reader, because a purely asynchronous queue would lose the lines before a panic or a kill.

The last message of a failed command and the trace of a panic are still written directly. The node serves nothing by then.

## Cost

A goroutine per burst of lines. A stalled reader loses lines.

## Tests

`TestNodeServesAndStopsWhileItsLogIsNotRead` fails without the fix. `TestStalledTargetGetsTheFirstLinesAndACountOfTheRest`
covers the bound.
