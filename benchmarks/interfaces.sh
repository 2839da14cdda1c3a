#!/usr/bin/env bash
# Times a new client that lists or reads each directory through the command line, the Go library and Python.
# It runs on a machine of data-sets.sh, from the root of a checkout, with a PYTHON that has fsspec:
#
#	go build -o bin/ ./cmd/... ./benchmarks/library
#	benchmarks/data-sets.sh exec eu-4000-1 benchmarks/interfaces.sh chunks mixed
#
# LIBRARY_CASES and PYTHON_CASES select cases of benchmarks/library and of python/benchmark_data_set.py.
set -euo pipefail
: "${PYTHON:=.tools/environment/bin/python}" "${LIBRARY_CASES=Walk ReadFiles WalkDir Read}" "${PYTHON_CASES=cat cat_ranges get glob}"
work=$(mktemp -d -p /dev/shm)
package=$(mktemp -d)
trap 'rm -r "$work" "$package"' EXIT
cp -r python/mirrormesh "$package"
cp bin/mirrormesh "$package/mirrormesh"

# A new mesh names no holders until its first audits.
while MIRRORMESH_CACHE=$work/cache bin/mirrormesh servers --json | grep '"unverified"' >/dev/null; do sleep 1; done

for directory in "$@"; do
	TIMEFORMAT="ls -r      $directory %R s"
	time MIRRORMESH_CACHE=$work/cache bin/mirrormesh ls -r "$directory" >/dev/null
	rm -rf "${work:?}"/*
	TIMEFORMAT="get -r     $directory %R s"
	time MIRRORMESH_CACHE=$work/cache bin/mirrormesh get -q -r "$directory" -o "$work/output"
	for name in $LIBRARY_CASES; do
		bin/library "$directory" "$name"
	done
	for name in $PYTHON_CASES; do
		rm -rf "${work:?}"/*
		MIRRORMESH_CACHE=$work/cache PYTHONPATH=$package "$PYTHON" -P "$(dirname "$0")/../python/benchmark_data_set.py" "$directory" "$name" "$work/output"
	done
done 2>&1
