#!/bin/sh
# Runs VOTER_COUNT servers (default 150), each a voter, in network namespaces of the reference network, with a tenth offline, two saves
# a second and a hundredth of the reads. It prints the report of `wide-area run` with the given flags, and the servers' times from a submission to its epoch.
# It needs root. MIRRORMESH_BIN (default ./bin) has the programs. 150 voters use about 8 cores; 500 have saturated 32.
set -eu
PATH="$(realpath "${MIRRORMESH_BIN:-bin}"):$PATH"
TOPOLOGY="--servers ${VOTER_COUNT:-150} --operators ${VOTER_COUNT:-150} --reader-machines 4"
MESH_DIRECTORY="$(mktemp -d /dev/shm/many-voters-XXXXXX)"
export PATH TOPOLOGY MESH_DIRECTORY
trap 'rm -rf "$MESH_DIRECTORY"' EXIT
mirrormesh-testnet wide-area catalog --files 500 "$MESH_DIRECTORY/catalog.gob"
# shellcheck disable=SC2016,SC2086 # Each machine expands the variables, and TOPOLOGY is a list.
mirrormesh-testnet wide-area namespaces $TOPOLOGY -- sh -c '
	directory="$MESH_DIRECTORY/$HOST"
	export GOMAXPROCS=2
	mirrormesh-testnet wide-area up --dir "$directory" $TOPOLOGY --files 500 --catalog "$MESH_DIRECTORY/catalog.gob" --env GOMAXPROCS=2 \
		--shared-objects "$MESH_DIRECTORY/objects" --hosts "$HOSTS" --host "$HOST" &&
		mirrormesh-testnet wide-area run --dir "$directory" --output "$directory/run" --rate 0.01 --cheating 0 "$@"
	status=$?
	for config in "$directory"/servers/*/config.toml; do
		[ ! -f "$config" ] || curl -sm 5 "http://$(sed -n "/^\[admin/,/listen/s/^listen = .\(.*\).$/\1/p" "$config")/metrics" >"$directory.metrics" || true
	done
	mirrormesh-testnet down --dir "$directory"
	exit $status' sh "$@"
cat "$MESH_DIRECTORY"/*.metrics | awk '/^mirrormesh_voter_submit_seconds/ { if (!($1 in sums)) names[++count] = $1; sums[$1] += $2 }
	END { for (i = 1; i <= count; i++) if (sums[names[i]]) print names[i], sums[names[i]] }'
