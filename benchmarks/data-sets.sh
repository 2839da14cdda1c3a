#!/usr/bin/env bash
# Times downloads and publishes of whole data sets on the reference network, in network namespaces. It needs root.
#
#	data-sets.sh [FLAGS]               measure; FLAGS are those of `mirrormesh-testnet wide-area transfer`
#	data-sets.sh load [FLAGS]          the reference reads and faults, alone and then beside those transfers
#	data-sets.sh up | restart | down   keep a mesh in MESH_DIRECTORY; restart it with new programs; delete it
#	data-sets.sh exec MACHINE COMMAND  run a command on a machine of that mesh, such as eu-4000-1
#
# Without MESH_DIRECTORY, a measurement starts and deletes a mesh of its own. See docs/development/wide-area.md.
set -euo pipefail

# The servers and clients are the programs in MIRRORMESH_BIN. The equipment is that of this script's checkout.
MIRRORMESH_BIN=$(realpath "${MIRRORMESH_BIN:-bin}")
MIRRORMESH_TESTNET=$(realpath "${MIRRORMESH_TESTNET:-$(dirname "$0")/../bin/mirrormesh-testnet}")
: "${DATA_SETS:=large,mixed,chunks}" "${FILE_SEED:=$RANDOM}" "${SERVER_COUNT:=28}" "${MTU:=1500}"
# Further flags of `wide-area up`, and the flags of `wide-area run`. ALONE_DURATION is that of the load without transfers; 0 omits it.
: "${UP_FLAGS:=}" "${LOAD_FLAGS:=--duration 30s}" "${LOAD_SEED:=$RANDOM}" "${ALONE_DURATION:=}"
export MIRRORMESH_BIN MIRRORMESH_TESTNET DATA_SETS FILE_SEED SERVER_COUNT UP_FLAGS PATH=$PATH:/usr/sbin
coordinator=10.0.0.1

run_on_machine() {
	nsenter --net="$MESH_DIRECTORY/machines/$1/ns/net" "${@:2}"
}

# run_on_every_machine runs a subcommand of `wide-area` on each machine of the plan, with the environment that it had in `up`.
run_on_every_machine() {
	local directory process_id process_ids=() status=0
	for directory in "$MESH_DIRECTORY"/10.*; do
		GOMAXPROCS=$(<"$directory/core-count") run_on_machine "${directory##*/}" "$MIRRORMESH_TESTNET" wide-area "$@" --dir "$directory" &
		process_ids+=($!)
	done
	for process_id in "${process_ids[@]}"; do wait "$process_id" || status=1; done
	return $status
}

start_mesh() {
	mkdir -p "$(dirname "$MESH_DIRECTORY")"
	mkdir "$MESH_DIRECTORY"
	trap stop_mesh EXIT
	export FILE_COUNT=${FILE_COUNT:-$1}
	echo "starting a mesh with FILE_SEED=$FILE_SEED in $MESH_DIRECTORY" >&2
	"$MIRRORMESH_TESTNET" wide-area catalog --files "$FILE_COUNT" --file-seed "$FILE_SEED" --data-sets "$DATA_SETS" "$MESH_DIRECTORY/catalog.gob"
	# shellcheck disable=SC2016 # Each machine expands the variables.
	setsid "$MIRRORMESH_TESTNET" wide-area namespaces --servers "$SERVER_COUNT" --mtu "$MTU" --transfer-machines "$MESH_DIRECTORY" -- sh -ec '
		case ",$HOSTS," in *",$HOST,"*)
			"$MIRRORMESH_TESTNET" wide-area up --dir "$MESH_DIRECTORY/$HOST" --servers "$SERVER_COUNT" --hosts "$HOSTS" --host "$HOST" \
				--files "$FILE_COUNT" --file-seed "$FILE_SEED" --data-sets "$DATA_SETS" --catalog "$MESH_DIRECTORY/catalog.gob" \
				--shared-objects "$MESH_DIRECTORY/objects" --bin "$MIRRORMESH_BIN" $UP_FLAGS
			echo "$GOMAXPROCS" >"$MESH_DIRECTORY/$HOST/core-count"
		esac
		exec sleep infinity' </dev/null >"$MESH_DIRECTORY/network.log" 2>&1 &
	echo $! >"$MESH_DIRECTORY/network.pid"
	local machine_count
	machine_count=$("$MIRRORMESH_TESTNET" wide-area plan --servers "$SERVER_COUNT" | wc -l)
	until (($(compgen -G "$MESH_DIRECTORY/10.*/core-count" | wc -l) == machine_count)); do
		kill -0 $! 2>/dev/null || { tail -n 5 "$MESH_DIRECTORY/network.log" >&2; return 1; }
		sleep 0.2
	done
}

stop_mesh() {
	local state
	[[ -e $MESH_DIRECTORY/catalog.gob ]] || { rmdir "$MESH_DIRECTORY"; return; }
	# The link to a machine is dangling once the process has ended, so a reused process ID gets no signal.
	[[ ! -e $MESH_DIRECTORY/machines/$coordinator ]] || kill "$(<"$MESH_DIRECTORY/network.pid")"
	for state in $(compgen -G "$MESH_DIRECTORY/10.*/testnet.json"); do
		{ "$MIRRORMESH_TESTNET" down --dir "${state%/*}" >/dev/null && rm -r "${state%/*}"; } &
	done
	wait
	rm -r "$MESH_DIRECTORY"
}

# select_mesh starts a temporary mesh with $1 files for the reference reads, unless MESH_DIRECTORY names one.
select_mesh() {
	[[ ! -v MESH_DIRECTORY ]] || return 0
	export MESH_DIRECTORY=${MESH_PARENT:-/dev/shm}/data-sets-$$
	start_mesh "$1"
}

measure_transfers() {
	run_on_machine $coordinator "$MIRRORMESH_TESTNET" wide-area transfer --dir "$MESH_DIRECTORY/$coordinator" --program "$MIRRORMESH_BIN/mirrormesh" "$@"
}

# run_load writes the results of the reference reads and faults to the directory $1, and their report to $1.txt.
run_load() {
	echo "$(date +%T) reference load: ${1##*/}" >&2
	# shellcheck disable=SC2086 # LOAD_FLAGS is a list.
	run_on_every_machine run --seed "$LOAD_SEED" --output "$1" $LOAD_FLAGS >"$1.txt" 2>"$1.log" || { tail -n 5 "$1.log" >&2; return 1; }
}

# All loads have one seed. The first finds the servers' caches colder, so a shorter one precedes it.
measure_beside_load() {
	local results process_id status=0
	results=$(mktemp -d "$MESH_DIRECTORY/load-XXXX")
	if [[ $ALONE_DURATION != 0 ]]; then
		LOAD_FLAGS="$LOAD_FLAGS --duration 10s --offline 0 --cheating 0" run_load "$results/warm-up"
		LOAD_FLAGS="$LOAD_FLAGS ${ALONE_DURATION:+--duration $ALONE_DURATION}" run_load "$results/alone"
	fi
	measure_transfers --beside-load "$results/beside" "$@" >"$results/transfers.txt" &
	process_id=$!
	until [[ -d $results/beside ]]; do
		kill -0 $process_id 2>/dev/null || return 1
		sleep 0.1
	done
	run_load "$results/beside" || status=1
	wait $process_id || status=1
	cat "$results/beside.txt" "$results/transfers.txt"
	echo "LOAD_SEED=$LOAD_SEED $LOAD_FLAGS"
	awk '$1 == "warm" && NF == 8 { name = FILENAME; gsub(/.*\/|\.txt/, "", name); printf "%s: %d warm reads, p50 %s ms, p99 %s ms, %d failed\n", name, $2, $3, $4, $8 }' \
		"$results"/[ab]*.txt
	return $status
}

case ${1:-} in
up | restart | down | exec) : "${MESH_DIRECTORY:?names the mesh for $1}" ;;
esac
[[ ! -v MESH_DIRECTORY ]] || MESH_DIRECTORY=$(realpath -m "$MESH_DIRECTORY")
case ${1:-} in
up)
	start_mesh 32
	trap - EXIT
	;;
restart) run_on_every_machine restart --bin "$MIRRORMESH_BIN" 2> >(grep -v 'started the servers' >&2) ;;
down) stop_mesh ;;
exec)
	MIRRORMESH_ARCHIVE=$MESH_DIRECTORY/$coordinator/archive.json PUBLISHER_KEY=$MESH_DIRECTORY/$coordinator/publisher.key \
		MIRRORMESH_CACHE=${MIRRORMESH_CACHE:-$MESH_DIRECTORY/cache-$2} PATH=$MIRRORMESH_BIN:$PATH \
		exec nsenter --net="$MESH_DIRECTORY/machines/$2/ns/net" "${@:3}"
	;;
load)
	select_mesh $((200 * SERVER_COUNT))
	measure_beside_load "${@:2}"
	;;
*)
	select_mesh 32
	measure_transfers "$@"
	;;
esac
