#!/usr/bin/env bash
# Publishes 20 GB of mixed files at 1 Gbit/s, beside the reference reads and faults of data-sets.sh, and prints its share of the link
# and the warm p99 with and without it. It needs root, 32 idle cores and 90 GB of memory. SCALE=0.1 has a tenth of the files.
set -euo pipefail
: "${SCALE:=1}"
data_sets=$(dirname "$0")/data-sets.sh
export DATA_SETS=large:0.001 FILE_COUNT=5600 MTU=${MTU:-60000} MESH_DIRECTORY=${MESH_PARENT:-/dev/shm}/publish-beside-load-$$
# The load lasts as long as a publish at 80% of the link.
export ALONE_DURATION=${ALONE_DURATION:-30s} LOAD_FLAGS="--duration $(awk "BEGIN { print int(200 * $SCALE) + 1 }")s ${LOAD_FLAGS:-}"

# link_copies makes the servers share the stored copies of each object, since seven would not fit in memory.
link_copies() {
	while [[ ! -e $MESH_DIRECTORY/done ]]; do
		find "$MESH_DIRECTORY"/10.* -maxdepth 4 -name objects -print0 | xargs -0 nice hardlink --quiet --respect-name --ignore-time --minimum-size 128K 2>/dev/null || true
		sleep 5
	done
}

"$data_sets" up
link_copies &
trap 'touch "$MESH_DIRECTORY/done"; wait; "$data_sets" down' EXIT
"$data_sets" load --cases publish --data-sets "mixed:$(awk "BEGIN { print 31 * $SCALE }")" --link-mbit 1000 --repeats 1 "$@"
