#!/usr/bin/env bash
# Measures reads: the emulated reference network beside an nginx redirector, whole data sets on it beside rsync and rclone,
# a mesh on plain loopback, one server beside nginx, Caddy and Kubo, verification, and the reader's commands beside rclone.
# The defaults need Linux, root, 32 cores and 64 GB of memory.
#
# Override a setting in the environment or on make's command line. For a small machine:
#
#	make benchmark WIDE_AREA_SERVERS=16 OPERATORS=7 SERVERS=14 RATE=1000 FILES=2000 LARGE_FILE_BYTES=100000000
set -euo pipefail
cd "$(dirname "$0")/.."

: "${PARTS:=wide_area data_sets mesh serving verification commands}"
# WIDE_AREA_RATE=1 is the reference load, 2.2 GB/s at 60 servers. Check the report's CPU figures before trusting it.
: "${WIDE_AREA_SERVERS:=60}" "${WIDE_AREA_RATE:=0.2}" "${WIDE_AREA_DURATION:=120s}" "${WIDE_AREA_FLAGS:=}"
: "${OPERATORS:=15}" "${SERVERS:=60}" "${CASES:=all}" "${RATE:=20000}" "${FILES:=20000}"
: "${LARGE_FILE_BYTES:=1073741824}" "${TREE_FILES:=10000}" "${REPEATS:=3}"
# mirrormesh uses reno on loopback, so the peers get it too, in a network namespace. If that is not
# permitted, CONGESTION= keeps the system's default, which may be unfair to them.
: "${CONGESTION=reno}"
# Further flags of `mirrormesh-testnet benchmark`, of benchmarks/serving and of benchmarks/data-sets.sh.
: "${MESH_FLAGS:=}" "${SERVING_FLAGS:=}" "${DATA_SET_FLAGS:=}"
# All data goes under TMPDIR. The cold case reads a disk only if TMPDIR is on one.
export TMPDIR=${TMPDIR:-/tmp} PATH=$PATH:/usr/sbin

declare -A program_sources=(
	[nginx]="apt install nginx-light" [wrk]="apt install wrk" [curl]="apt install curl"
	[hyperfine]="apt install hyperfine" [python3]="apt install python3" [/usr/bin/time]="apt install time"
	[taskset]="apt install util-linux" [unshare]="apt install util-linux" [ip]="apt install iproute2" [pgrep]="apt install procps"
	[nsenter]="apt install util-linux" [rsync]="apt install rsync"
	[caddy]="micromamba install -c conda-forge caddy, or https://caddyserver.com/download"
	[ipfs]="micromamba install -c conda-forge kubo, or https://dist.ipfs.tech/#kubo"
	[rclone]="micromamba install -c conda-forge rclone, or https://rclone.org/downloads/"
)
declare -A part_programs=(
	[wide_area]="nginx" [mesh]="" [verification]=""
	[data_sets]="nginx rsync rclone curl nsenter /usr/bin/time"
	[serving]="nginx caddy ipfs wrk curl taskset pgrep /usr/bin/time ${CONGESTION:+unshare ip}"
	[commands]="nginx rclone hyperfine python3 /usr/bin/time"
)

# check_programs names every missing program before the first measurement starts.
check_programs() {
	local part program status=0
	for part in $PARTS; do
		if [[ ! -v part_programs[$part] ]]; then
			echo "PARTS has \"$part\", which is not one of: ${!part_programs[*]}" >&2
			return 2
		fi
		for program in ${part_programs[$part]}; do
			command -v "$program" >/dev/null && continue
			echo "part \"$part\" needs $program on PATH: ${program_sources[$program]}" >&2
			status=1
		done
	done
	((status == 0)) || echo "Install these, or leave their parts out of PARTS=\"$PARTS\"." >&2
	return $status
}

# Each repetition draws a seed, and replays its trace against the mesh and then against the peer.
# shellcheck disable=SC2086 # WIDE_AREA_FLAGS is a list.
measure_wide_area() (
	directory=$(mktemp -d) || exit
	trap 'bin/mirrormesh-testnet down --dir "$directory" && rm -r "$directory"' EXIT
	bin/mirrormesh-testnet wide-area up --dir "$directory" --servers "$WIDE_AREA_SERVERS" || exit
	for _ in $(seq "$REPEATS"); do
		seed=$RANDOM
		for is_peer in false true; do
			bin/mirrormesh-testnet wide-area run --dir "$directory" --output "$directory/results" --seed $seed --peer=$is_peer \
				--rate "$WIDE_AREA_RATE" --duration "$WIDE_AREA_DURATION" $WIDE_AREA_FLAGS || exit
		done
	done
)

# Each repetition has a new mesh with new data, since a publish leaves seven copies in memory.
# shellcheck disable=SC2086 # DATA_SET_FLAGS is a list.
measure_data_sets() {
	for _ in $(seq "$REPEATS"); do
		benchmarks/data-sets.sh --cases control,get,rsync,rclone,publish $DATA_SET_FLAGS || return
	done
}

# shellcheck disable=SC2086 # MESH_FLAGS is a list.
measure_mesh() {
	bin/mirrormesh-testnet benchmark --operators "$OPERATORS" --servers "$SERVERS" --cases "$CASES" \
		--rate "$RATE" --files "$FILES" --huge-file-bytes "$LARGE_FILE_BYTES" $MESH_FLAGS
}

# shellcheck disable=SC2086 # SERVING_FLAGS is a list.
measure_serving() {
	go run ./benchmarks/serving -congestion "$CONGESTION" -repeats "$REPEATS" -large-file-bytes "$LARGE_FILE_BYTES" $SERVING_FLAGS
}

measure_verification() {
	go test ./internal/format/content -run '^$' -bench 'Verify/span' -cpu 1 -benchtime 300ms -count "$REPEATS"
}

# The commands run against a mesh of their own, of that script's default size.
measure_commands() {
	env -u OPERATORS -u SERVERS FILE_COUNT="$TREE_FILES" RUN_COUNT="$REPEATS" benchmarks/commands/run.sh
}

check_programs
failed_parts=
for part in $PARTS; do
	printf '\n## %s\n\n' "$part"
	"measure_$part" || failed_parts+=" $part"
done
[[ -z $failed_parts ]] || { echo "failed parts:$failed_parts" >&2; exit 1; }
