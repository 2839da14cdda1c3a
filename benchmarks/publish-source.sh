#!/usr/bin/env bash
# Times how `publish` reads its source, against one server. It runs from the root of a checkout, after `make build`.
#
# SIZE is that of the large file. The source is under TMPDIR, and the server under MESH_PARENT.
set -euo pipefail
: "${SIZE:=4G}" "${MESH_PARENT:=/dev/shm}"
work=$(mktemp -d)
mesh=$(mktemp -d -p "$MESH_PARENT")
trap 'bin/mirrormesh-testnet down --dir "$mesh" >/dev/null; rm -rf "$work" "$mesh"' EXIT
bin/mirrormesh-testnet up --dir "$mesh" --operators 1 --servers 1 >/dev/null
read_state() { sed -n "s/.*\"$1\": \"\(.*\)\".*/\1/p" "$mesh/testnet.json"; }
MIRRORMESH_ARCHIVE=$(read_state archive_file)
export MIRRORMESH_ARCHIVE MIRRORMESH_CACHE=$work/cache

mkdir "$work/large" "$work/gzip"
head -c 64M /dev/urandom >"$work/block"
for _ in $(seq $(($(numfmt --from=iec "$SIZE") >> 26))); do cat "$work/block"; done >"$work/large/file"
awk 'BEGIN { for (row = 0; row < 1000000; row++) print row "," rand() "," rand() }' | gzip >"$work/table.gz"
for index in {1..16}; do cp "$work/table.gz" "$work/gzip/$index.csv.gz"; done
sleep 0.1

time_publish() {
	TIMEFORMAT="$1 %R s, %U + %S CPU-s"
	time bin/mirrormesh publish "$work/$2" --as "$2" --key "$(read_state publisher_key)" "${@:3}" >/dev/null 2>"$work/errors" || { cat "$work/errors"; exit 1; }
}
time_publish "gzip, $(du -sm "$work/gzip" | cut -f1) MiB, dry run:" gzip --dry-run
time_publish "new $SIZE:" large
time_publish "unchanged $SIZE:" large
