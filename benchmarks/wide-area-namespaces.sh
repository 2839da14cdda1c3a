#!/bin/sh
# Starts a wide-area mesh in network namespaces, runs `wide-area run` with the given flags once, and prints its report.
# It needs root. MIRRORMESH_BIN (default ./bin) has the programs, MTU defaults to 1500, and SERVER_COUNT defaults to 60, which needs 32 idle cores and 30 GB.
# EMULATION_FLAGS has further flags of `wide-area namespaces`.
set -eu
PATH="$(realpath "${MIRRORMESH_BIN:-bin}"):$PATH"
SERVER_COUNT="${SERVER_COUNT:-60}"
MESH_DIRECTORY="$(mktemp -d /dev/shm/wide-area-XXXXXX)"
export PATH SERVER_COUNT MESH_DIRECTORY
trap 'rm -rf "$MESH_DIRECTORY"' EXIT
mirrormesh-testnet wide-area catalog --files $((200 * SERVER_COUNT)) "$MESH_DIRECTORY/catalog.gob"
# shellcheck disable=SC2016,SC2086 # Each machine expands the variables, and EMULATION_FLAGS has several words.
mirrormesh-testnet wide-area namespaces --servers "$SERVER_COUNT" --mtu "${MTU:-1500}" ${EMULATION_FLAGS:-} -- sh -c '
	directory="$MESH_DIRECTORY/$HOST"
	mirrormesh-testnet wide-area up --dir "$directory" --servers "$SERVER_COUNT" --catalog "$MESH_DIRECTORY/catalog.gob" \
		--shared-objects "$MESH_DIRECTORY/objects" --hosts "$HOSTS" --host "$HOST" &&
		mirrormesh-testnet wide-area run --dir "$directory" --output "$directory/run" "$@"
	status=$?
	mirrormesh-testnet down --dir "$directory"
	exit $status' sh "$@"
