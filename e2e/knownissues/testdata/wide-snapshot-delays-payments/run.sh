#!/usr/bin/env bash
exec bash "$(dirname "$0")/../large-commits-delay-payments/run.sh" wide-snapshot 15000 100ms
