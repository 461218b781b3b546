#!/usr/bin/env bash
# The three nodes share one core, which then has 30,000 replicas.
exec bash "$(dirname "$0")/../wide-snapshot-delays-payments/run.sh" named 10000 1
