#!/usr/bin/env bash
# Times `mirrormesh mount` beside `rclone mount` with its full cache, from an nginx in the reader's region, on the
# reference network of data-sets.sh. It needs root, fuse3, nginx and rclone. A cold time includes the start of the mount.
#
#	mount.sh [read|cached|tar|ls|find]...
#
# Without MESH_DIRECTORY it starts and deletes a mesh of its own. Another mesh needs the DATA_SETS below.
set -euo pipefail
: "${PROGRAMS:=mirrormesh rclone}" "${REPEATS:=3}" "${REGION:=eu}" "${CASE_TIMEOUT:=60}" "${CACHE_PARENT:=/var/tmp}"
export DATA_SETS=large,chunks:0.541,flat
data_sets=$(dirname "$0")/data-sets.sh
large_file=large/subject-0000/run-00.dat chunks=chunks-0.541
work=$(mktemp -d -p /dev/shm) disk=$(mktemp -d -p "$CACHE_PARENT")
mount_point=$work/mount mount_pid='' nginx_pid='' has_own_mesh=''

stop_mount() {
	[[ -z $mount_pid ]] || { kill "$mount_pid" && wait "$mount_pid"; } || true # rclone exits with 143.
	mount_pid=''
	fusermount3 -quz "$mount_point" || true
}

clean_up() {
	stop_mount
	[[ -z $nginx_pid ]] || { kill "$nginx_pid" && wait "$nginx_pid"; }
	rm -rf --one-file-system "$work" "$disk"
	[[ -z $has_own_mesh ]] || "$data_sets" down
}
trap clean_up EXIT

start_mount() {
	if [[ $program == mirrormesh ]]; then
		MIRRORMESH_CACHE=$disk/cache "$data_sets" exec "$REGION-4000-1" mirrormesh mount "$mount_point" >/dev/null &
	else
		"$data_sets" exec "$REGION-4000-1" rclone mount --log-file "$work/rclone.log" --config '' --quiet --read-only --vfs-cache-mode full --cache-dir "$disk/cache" \
			--http-url "http://$mirror_address" :http: "$mount_point" &
	fi
	mount_pid=$!
	until mountpoint -q "$mount_point"; do
		kill -0 $mount_pid
		sleep 0.005
	done
}

# time_step LABEL [--mount] COMMAND prints the seconds of COMMAND. It fails after CASE_TIMEOUT, and exits after any other error.
time_step() {
	local label=$1 start=$EPOCHREALTIME status=0
	[[ $2 != --mount ]] || { start_mount && shift; }
	timeout "$CASE_TIMEOUT" bash -o pipefail -c "$2" >/dev/null || status=$?
	case $status in
	0) awk -v label="$program $label" "BEGIN { printf \"%s\t%.3f\n\", label, $EPOCHREALTIME - $start }" ;;
	124) printf '%s\t>%s\n' "$program $label" "$CASE_TIMEOUT" && return 1 ;;
	*) exit $status ;;
	esac
}

read_file() { echo "dd if='$1' of=/dev/null bs=1M status=none"; }

# evict_pages drops the files under $disk from the page cache.
evict_pages() {
	sync -f "$disk"
	find "$disk" -type f -size +1M -exec dd if={} iflag=nocache count=0 status=none \;
}

# measure_cached_file follows a cold read. It times the kernel's cache, and then a new mount's, with its files in memory and only on the disk.
measure_cached_file() {
	local step
	time_step "read again" "$(read_file "$mount_point/$large_file")"
	for step in "new mount" "new mount, from disk"; do
		stop_mount
		[[ $step != *disk ]] || evict_pages
		start_mount
		stat "$mount_point/$large_file" >/dev/null
		time_step "read, $step" "$(read_file "$mount_point/$large_file")"
	done
}

measure_local_file() {
	local program=local
	cp "$work/files/$large_file" "$disk/local"
	evict_pages
	time_step "read from disk" "$(read_file "$disk/local")"
	time_step "read again" "$(read_file "$disk/local")"
	rm "$disk/local"
	cp "$work/files/$large_file" "$work/local" # Like FUSE, tmpfs has pages of 4 KiB.
	time_step "read from tmpfs" "$(read_file "$work/local")"
	rm "$work/local"
}

# measure_case compares every byte or size afterwards, unless the case has timed out.
measure_case() {
	case $1 in
	read | cached)
		time_step "cold read" --mount "$(read_file "$mount_point/$large_file")" || return 0
		[[ $1 == read ]] || measure_cached_file
		cmp "$mount_point/$large_file" "$work/files/$large_file"
		;;
	tar)
		time_step "cold tar" --mount "tar -c -C '$mount_point' $chunks | cat" || return 0
		time_step "tar again" "tar -c -C '$mount_point' $chunks | cat"
		diff -r "$mount_point/$chunks" "$work/files/$chunks"
		;;
	ls)
		time_step "cold ls -l" --mount "ls -l '$mount_point/flat'" || return 0
		diff <(cd "$mount_point/flat" && stat -c '%n %s' -- *) <(cd "$work/files/flat" && stat -c '%n %s' -- *)
		;;
	find)
		time_step "cold find" --mount "find '$mount_point/$chunks'" || return 0
		diff <(cd "$mount_point" && find $chunks | sort) <(cd "$work/files" && find $chunks | sort)
		;;
	*)
		echo "case=$1 must be read, cached, tar, ls or find" >&2
		exit 2
		;;
	esac
}

if [[ ! -v MESH_DIRECTORY ]]; then
	export MESH_DIRECTORY=/dev/shm/mount-mesh-$$
	"$data_sets" up
	has_own_mesh=1
fi
mkdir "$mount_point"
export MIRRORMESH_CACHE=$work/cache
while "$data_sets" exec eu-4000-2 mirrormesh servers --json | grep '"unverified"' >/dev/null; do sleep 1; done
for directory in large $chunks flat; do
	"$data_sets" exec eu-4000-2 mirrormesh get --quiet -r $directory -o "$work/files/$directory" >/dev/null
done
mirror_address=$("$data_sets" exec "$REGION-mirror" hostname -I | cut -d ' ' -f 1)
cat >"$work/nginx.conf" <<END
daemon off; user root; worker_processes 4; pid $work/nginx.pid; error_log stderr; events {}
http { access_log off; sendfile on; keepalive_requests 1000000; server { listen 80; root $work/files; autoindex on; } }
END
"$data_sets" exec "$REGION-mirror" nginx -c "$work/nginx.conf" &
nginx_pid=$!

(($# > 0)) || set -- cached tar ls find
for _ in $(seq "$REPEATS"); do
	for case_name in "$@"; do
		for program in $PROGRAMS; do
			measure_case "$case_name"
			stop_mount
			rm -rf "$disk/cache"
		done
		[[ $case_name != cached ]] || measure_local_file
	done
done >"$work/times"
awk -F '\t' '!($1 in times) { labels[count++] = $1 } { times[$1] = times[$1] "  " $2 } END { for (i = 0; i < count; i++) printf "%-40s%s\n", labels[i], times[labels[i]] }' "$work/times"
