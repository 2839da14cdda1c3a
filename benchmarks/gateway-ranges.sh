#!/usr/bin/env bash
# Times 1,000 ranges of 64 KiB of one file with curl: through a gateway, and from an nginx on the same loopback.
#
#   benchmarks/data-sets.sh exec eu-4000-1 "$PWD/benchmarks/gateway-ranges.sh" DATA_SET
set -euo pipefail

directory=$(mktemp -d -p /dev/shm)
chmod 755 "$directory"
cat >"$directory/nginx.conf" <<EOF
daemon off; pid $directory/pid; error_log stderr; events {}
http { access_log off; sendfile on; server { listen 127.0.0.1:8082; root $directory; } }
EOF
/usr/sbin/nginx -c "$directory/nginx.conf" &
MIRRORMESH_CACHE=$directory/cache mirrormesh gateway --listen 127.0.0.1:8080 --cache 2GiB >/dev/null &
trap 'kill $(jobs -p); wait; rm -rf "$directory"' EXIT
url=http://127.0.0.1:8080/files
key=$(curl --silent --fail --retry 20 --retry-all-errors --retry-delay 1 "$url?list-type=2&max-keys=1&prefix=$1/" | sed -n 's|.*<Key>\(.*\)</Key>.*|\1|p')
size=$(curl --silent --fail --head --output /dev/null --write-out '%header{content-length}' "$url/$key")

# time_ranges LABEL URL SEED. With SEED 0, the ranges are sequential.
time_ranges() {
	awk -v url="$2" -v seed="$3" -v count=$((size / 65536)) 'BEGIN {
		srand(seed)
		for (i = 0; i < 1000; i++) {
			first = 65536 * (seed ? int(rand() * count) : i)
			printf "%sfail\nurl=%s\nrange=%d-%d\n", i ? "next\n" : "", url, first, first + 65535
		}
	}' >"$directory/ranges"
	TIMEFORMAT="$1 %R s"
	time curl --silent --fail-early --config "$directory/ranges" >"$directory/${1// /-}"
}

time_ranges "cold sequential" "$url/$key" 0
curl --silent --fail --output "$directory/file" "$url/$key"
cmp --bytes $((1000 * 65536)) "$directory/cold-sequential" "$directory/file"
for seed in 1 2 3; do
	time_ranges "warm random" "$url/$key" $seed
	time_ranges "nginx random" http://127.0.0.1:8082/file $seed
	cmp "$directory/warm-random" "$directory/nginx-random"
	rm "$directory"/*-random
done
