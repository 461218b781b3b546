#!/bin/sh
# Installs HandoffDB outside the checkout as a user would, and uses each installation:
# from a release archive, from the committed state over a git URL, and as a Go module.
set -eu

root=$(cd "$(dirname "$0")/.." && pwd)
module=$(cd "$root" && go list -m)
work_directory=$(mktemp -d)
cd "$work_directory"
clean_up() {
	if [ -f "$work_directory/cluster/cluster.json" ]; then
		"$work_directory/bin/handoffdb" cluster stop --dir "$work_directory/cluster"
	fi
	rm -rf "$work_directory"
}
trap clean_up EXIT

echo "== Release archive"
archive=$("$root/scripts/release.sh" dist)
(cd dist && sha256sum --check ./*.sha256)
tar -xzf "$archive"
"./$(basename "$archive" .tar.gz)/handoffdb" demo --duration 2s
for page in handoffdb-*/*.md handoffdb-*/*/*.md; do
	grep -oE '[^]]\]\([^#:)]*[./][^#:)]*[#)]' "$page" | sed 's/.*(//; s/.$//' | while read -r target; do
		[ -e "$(dirname "$page")/$target" ] || { echo "$page links to $target, which the archive lacks" >&2; exit 1; }
	done
done

echo "== Git URL"
git -c advice.detachedHead=false clone --quiet "file://$root" source
GOBIN=$work_directory/bin go -C source install ./cmd/handoffdb
bin/handoffdb demo --duration 2s

echo "== Go client in another module"
mkdir application
cp source/examples/go/main.go application
go -C application mod init example.com/application
go -C application mod edit -require "$module@v0.0.0" -replace "$module=../source"
go -C application build -mod=mod -o ../bin/payment .

bin/handoffdb cluster start --dir cluster --detach
bin/handoffdb put alice/balance 100 --cluster cluster
endpoint=$(sed -n 's/.*"address": "\(.*\)".*/\1/p' cluster/cluster.json | head -n 1)
for expected in "paid" "already paid"; do
	actual=$(bin/payment "$endpoint" order-1 alice zoe 30)
	[ "$actual" = "$expected" ] || { echo "payment printed \"$actual\", expected \"$expected\"" >&2; exit 1; }
done
actual=$(bin/handoffdb get zoe/balance --cluster cluster --output text)
[ "$actual" = 30 ] || { echo "zoe/balance is $actual, expected 30" >&2; exit 1; }
echo "All installations work."
