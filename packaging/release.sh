#!/usr/bin/env bash
# Builds static binaries, Debian packages and Python wheels into OUTPUT_DIRECTORY, with their checksums.
# Usage: release.sh VERSION OUTPUT_DIRECTORY [OS/ARCHITECTURE...]
set -euo pipefail
umask 022
version=$1
mkdir -p "$2"
output_directory=$(cd "$2" && pwd)
shift 2
[ $# -gt 0 ] || set -- linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64 windows/arm64
cd "$(dirname "$0")/.."
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

# A Debian version starts with a digit; an untagged build sorts before every release.
case $version in
v[0-9]*) debian_version=${version#v} ;;
*) debian_version=0~$version ;;
esac

build_package() {
	local binary=$1 architecture=$2 root=$staging_directory/$2
	mkdir -p "$root"/{DEBIAN,etc/mirrormesh,usr/bin,lib/systemd/system,usr/share/{doc/mirrormesh,bash-completion/completions}}
	cp "$binary" "$root/usr/bin/mirrormesh"
	cp packaging/mirrormesh.service "$root/lib/systemd/system/"
	cp -R README.md CHANGELOG.md docs packaging/alerts.yml "$root/usr/share/doc/mirrormesh/"
	rm "$root/usr/share/doc/mirrormesh/docs/manual/commands.go"
	CGO_ENABLED=0 go run ./cmd/mirrormesh completion bash >"$root/usr/share/bash-completion/completions/mirrormesh"
	install -m 0755 packaging/debian/postinst packaging/debian/prerm "$root/DEBIAN/"
	sed -e "s/@VERSION@/$debian_version/" -e "s/@ARCHITECTURE@/$architecture/" packaging/debian/control >"$root/DEBIAN/control"
	dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory/mirrormesh_${debian_version}_$architecture.deb"
}

build_platform() {
	local system=${1%/*} architecture=${1#*/}
	local binary=$output_directory/mirrormesh-$system-$architecture
	[ "$system" != windows ] || binary+=.exe
	CGO_ENABLED=0 GOOS=$system GOARCH=$architecture go build -trimpath -ldflags "-s -w -X main.version=$version" -o "$binary" ./cmd/mirrormesh
	[ "$system" != linux ] || build_package "$binary" "$architecture"
	python3 packaging/wheel/build_wheel.py "$version" "$1" "$binary" "$output_directory"
}

pids=()
for platform in "$@"; do
	build_platform "$platform" &
	pids+=($!)
done
exit_code=0
for pid in "${pids[@]}"; do
	wait "$pid" || exit_code=$?
done
[ "$exit_code" = 0 ] || exit "$exit_code"
cd "$output_directory"
sha256sum mirrormesh* >SHA256SUMS
