#!/usr/bin/env bash
# CONTROL=1 passes --no-rebuild.
source "$(dirname "$0")/../lib.sh"
python3 -uB "$(dirname "$0")/reproduce.py"
