#!/usr/bin/env bash
# CONTROL=1 cancels with the command of this checkout.
source "$(dirname "$0")/../lib.sh"
build_release b5b7aaa
python3 -uB "$(dirname "$0")/reproduce.py"
