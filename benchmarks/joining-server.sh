#!/usr/bin/env bash
# Times how fast a server with an empty disk fetches and stores small files from three others on loopback, beside
# rsync of the same files. The mesh is under MESH_PARENT, and the programs are in MIRRORMESH_BIN.
set -euo pipefail

: "${MIRRORMESH_BIN:=bin}" "${MESH_PARENT:=/var/tmp}" "${FILE_COUNT:=40000}" "${FILE_BYTES:=10000}"
directory=$(mktemp -d "$MESH_PARENT/joining-server-XXXX")
testnet() { "$MIRRORMESH_BIN/mirrormesh-testnet" "$1" --dir "$directory/mesh" "${@:2}" >/dev/null; }
trap 'testnet down; rm -r "$directory"' EXIT

# report_rate waits for FILE_COUNT files under $2, and prints their rate from the first to the last.
report_rate() {
	until (($(find "$2" -type f 2>/dev/null | wc -l) >= FILE_COUNT)); do sleep 1; done
	find "$2" -type f -printf '%C@\n' | sort -n | awk -v name="$1" 'NR == 1 { first = $1 } END { printf "%s: %.0f files/s\n", name, NR / ($1 - first) }'
}

mkdir "$directory/files"
head -c $((FILE_COUNT * FILE_BYTES)) /dev/urandom | split -a 5 -b "$FILE_BYTES" - "$directory/files/"
testnet up --operators 4
"$MIRRORMESH_BIN/mirrormesh" --archive "$directory/mesh/archive.json" publish --key "$directory/mesh/publisher.key" --as files "$directory/files" >/dev/null 2>&1
objects=$(find "$directory/mesh/servers/server-003" -type d -name objects)
report_rate upload "$objects" >/dev/null
sync
testnet fault wipe server-003
report_rate mirrormesh "$objects"
rsync -a "$directory/files/" "$directory/copy"
report_rate "rsync, without a sync" "$directory/copy"
