#!/bin/sh
# Builds a release archive for GOARCH (default: this machine's), and prints its path.
# Usage: scripts/release.sh [OUTPUT_DIRECTORY]    (default: dist)
set -eu

root=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$root/dist}"
output_directory=$(cd "${1:-$root/dist}" && pwd)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

cd "$root"
name=handoffdb-$(git describe --tags --always --dirty)-linux-$(go env GOARCH)
content=$staging_directory/$name
GOOS=linux go build -trimpath -o "$content/handoffdb" ./cmd/handoffdb
git ls-files -z 'README*' CHANGELOG.md 'LICENSE*' clients docs deploy examples api/gateway/gateway.proto peers/README.md | xargs -0 cp --parents -t "$content"
tar -C "$staging_directory" --owner=0 --group=0 -czf "$output_directory/$name.tar.gz" "$name"

cd "$output_directory"
sha256sum "$name.tar.gz" > "$name.tar.gz.sha256"
echo "$output_directory/$name.tar.gz"
