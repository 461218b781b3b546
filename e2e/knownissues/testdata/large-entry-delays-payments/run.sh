#!/usr/bin/env bash
exec bash "$(dirname "$0")/../large-commits-delay-payments/run.sh" many-adds 1024 100ms
