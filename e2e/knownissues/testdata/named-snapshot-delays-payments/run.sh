#!/usr/bin/env bash
exec bash "$(dirname "$0")/../wide-snapshot-delays-payments/run.sh" named
