#!/usr/bin/env bash
exec bash "$(dirname "$0")/../large-commits-delay-payments/run.sh" concurrent-adds 2 1s 200
