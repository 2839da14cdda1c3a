#!/usr/bin/env bash
# Times the reader's commands on a local mesh, and rclone from nginx on the same files.
#
# `make benchmark PARTS=commands` runs it. It needs Linux, `make build`, nginx, rclone,
# hyperfine, python3 and GNU time. Data goes under $TMPDIR.
# Settings: OPERATORS, SERVERS, FILE_COUNT, FILE_BYTES, RUN_COUNT, and LARGE_MIB (0 skips the large file).
set -euo pipefail

: "${OPERATORS:=7}" "${SERVERS:=14}" "${FILE_COUNT:=10000}" "${FILE_BYTES:=4096}" "${RUN_COUNT:=5}" "${LARGE_MIB:=0}"
PATH="$(cd "$(dirname "$0")/../../bin" && pwd):$PATH:/usr/sbin"
for program in mirrormesh mirrormesh-testnet nginx rclone hyperfine python3 /usr/bin/time; do
	command -v "$program" >/dev/null || { echo "$program is not installed" >&2; exit 1; }
done

work_directory=$(mktemp -d)
nginx_pid=
clean_up() {
	[[ -z $nginx_pid ]] || kill "$nginx_pid"
	mirrormesh-testnet down --dir "$work_directory/mesh" >/dev/null || true
	rm -rf "$work_directory"
}
trap clean_up EXIT
chmod 755 "$work_directory" # nginx's workers may run as another user.
cd "$work_directory"
export MIRRORMESH_ARCHIVE=$PWD/mesh/archive.json MIRRORMESH_CACHE=$PWD/cache RCLONE_CONFIG=/dev/null

python3 - "$FILE_COUNT" "$FILE_BYTES" <<'PYTHON'
import os, sys
for index in range(int(sys.argv[1])):
    os.makedirs(f"source/{index // 100:03}", exist_ok=True)
    with open(f"source/{index // 100:03}/{index:06}.bin", "wb") as file:
        file.write(os.urandom(int(sys.argv[2])))
PYTHON
mirrormesh-testnet up --dir mesh --operators "$OPERATORS" --servers "$SERVERS" >/dev/null
mirrormesh publish source --as tree --key mesh/publisher.key >/dev/null
for _ in $(seq 120); do
	[[ $(mirrormesh status --json) == *'"unverified": 0'*'"at_risk_file_count": 0'* ]] && break
	sleep 1
done

nginx_port=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
cat >nginx.conf <<NGINX
daemon off; worker_processes auto; pid nginx.pid; error_log stderr;
events {}
http {
	access_log off; sendfile on; keepalive_requests 1000000; open_file_cache max=1000;
	client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
	server { listen 127.0.0.1:$nginx_port; root source; autoindex on; }
}
NGINX
nginx -e stderr -p "$PWD" -c nginx.conf &
nginx_pid=$!

# time_command NAME RUN_COUNT EXPECTED COMMAND times COMMAND, which must make "copy" equal to EXPECTED.
time_command() {
	hyperfine --shell none --style none --warmup 1 --runs "$2" --prepare 'rm -rf copy cache' --export-json times.json "$4" 2>/dev/null
	diff -r "$3" copy
	python3 -c '
import json, sys
result = json.load(open("times.json"))["results"][0]
print("%-28s median=%.1fms min=%.1fms max=%.1fms" % (sys.argv[1], *(1000 * result[name] for name in ("median", "min", "max"))))' "$1"
}

echo "operators=$OPERATORS servers=$SERVERS files=$FILE_COUNT file_bytes=$FILE_BYTES"
time_command "get, cold" $((10 * RUN_COUNT)) source/000/000000.bin "mirrormesh get -q tree/000/000000.bin -o copy"
time_command "get -r" "$RUN_COUNT" source "mirrormesh get -q -r tree -o copy"
rclone_command="rclone copy --http-url http://127.0.0.1:$nginx_port :http: copy"
time_command "rclone, default" "$RUN_COUNT" source "$rclone_command"
time_command "rclone, 16 at once, no HEAD" "$RUN_COUNT" source "$rclone_command --transfers 16 --checkers 16 --http-no-head"

if ((LARGE_MIB > 0)); then
	head -c "${LARGE_MIB}M" /dev/urandom >large.bin
	mirrormesh publish large.bin --as large.bin --key mesh/publisher.key >/dev/null 2>&1
	rm -rf copy
	/usr/bin/time -f "get of $LARGE_MIB MiB: %es, peak memory %M KiB" mirrormesh get -q large.bin -o copy
	cmp large.bin copy
fi
