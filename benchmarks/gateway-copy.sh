#!/usr/bin/env bash
# Copies $DATA_SET to $OUTPUT with a standard client, through a new gateway. It is a command for data-sets.sh:
#
#   benchmarks/data-sets.sh --cases command -- "$PWD/benchmarks/gateway-copy.sh" s5cmd|rclone|curl [FLAG...]
set -euo pipefail

program=$1
shift
url=http://127.0.0.1:8080
"$MIRRORMESH_BIN/mirrormesh" gateway --listen 127.0.0.1:8080 --admin-listen 127.0.0.1:8081 >/dev/null &
trap 'kill $! && wait' EXIT
until curl --silent --fail "$url/healthz"; do
	kill -0 $!
	sleep 0.01
done
unset AWS_CA_BUNDLE
export AWS_EC2_METADATA_DISABLED=true
case $program in
s5cmd)
	s5cmd --no-sign-request --endpoint-url "$url" --log error "$@" cp "s3://files/$DATA_SET/*" "$OUTPUT/"
	;;
rclone)
	rclone copy --config "" --s3-provider Other --s3-endpoint "$url" "$@" ":s3:files/$DATA_SET" "$OUTPUT"
	;;
curl)
	s5cmd --no-sign-request --endpoint-url "$url" ls "s3://files/$DATA_SET/*" |
		awk -v url="$url/files/$DATA_SET" -v output="$OUTPUT" '{ printf "url=%s/%s\noutput=%s/%s\n", url, $NF, output, $NF }' |
		curl --fail --fail-early --no-progress-meter --create-dirs --config - "$@"
	;;
*)
	echo "program=$program must be s5cmd, rclone or curl" >&2
	exit 2
	;;
esac
