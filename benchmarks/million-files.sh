#!/usr/bin/env bash
# Downloads a million files of 25 KB at 1 Gbit/s, beside the reference reads and faults of data-sets.sh.
# It needs root, 32 idle cores, 80 GB of memory and 30 GB in CLIENT_DIRECTORY. SCALE=0.1 has a tenth of the files.
#
#	million-files.sh rate      one whole download: its share of the link, and its memory
#	million-files.sh latency   the warm p99 alone, and beside the first 40 s of four downloads
set -euo pipefail
: "${SCALE:=1}" "${CLIENT_DIRECTORY:=/var/tmp}"
export DATA_SETS=million:$SCALE MTU=${MTU:-60000}
case ${1:-} in
rate)
	# The load lasts as long as a download at 85% of the link.
	export ALONE_DURATION=0 LOAD_FLAGS="--duration $(awk "BEGIN { print int(235 * $SCALE) + 1 }")s ${LOAD_FLAGS:-}"
	flags=(--repeats 1)
	;;
latency)
	export LOAD_FLAGS="--duration 40s ${LOAD_FLAGS:-}"
	flags=(--clients 4)
	;;
*)
	echo "case=${1:-} must be rate or latency" >&2
	exit 2
	;;
esac
exec "$(dirname "$0")/data-sets.sh" load --link-mbit 1000 --client-directory "$CLIENT_DIRECTORY" "${flags[@]}" "${@:2}"
