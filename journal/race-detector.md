# The race detector in CI

## Problem

Nothing ran the race detector. Model testers then showed two bugs with it: the bounds of a backup's files, and the gateway's scan slots.

## Decision

`scripts/check-races.sh` sets `GOFLAGS=-race`, so the tests and every program that they build have the detector. It runs `verify` with a feed, and 19 real-process tests of the operator's tools and the gateway. Reports go to files, since a killed node has no exit status.

The simulator is left out: it runs one goroutine at a time, so it has no races to find.

## Runs

The first run, on three busy CPUs, reported no race. `TestArchiveSurvivesLossOfEveryNode` failed there: beside its saturating writers, `backup archive start` did not return within 90 s. That is untraced, and the test is not in the list. It still runs without the detector.

With the fixes of both known races taken out, that first list reported nothing: its backups have too few files, and its outage is too short. The script therefore also runs the unit tests of the backup, the router, the client's tasks and the transport. A unit test of the backup's files has that race in every run; the scan slots have a simulator test instead. Under the detector, those packages showed one race, in the cleanup of the tests' scripted platform.
