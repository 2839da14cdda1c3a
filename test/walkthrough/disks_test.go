package walkthrough

import "testing"

// The disks are directories on one volume, and a rename stands in for an unmount, so the test needs no root.
func TestDisksAreAddedLostAndDrainedWhileTheServerRuns(t *testing.T) {
	t.Parallel()
	m := startMesh(t, 5)
	m.runScript(createFiles + `mirrormesh publish tree --as tree --key "$KEY"`)
	const countFiles = `count() { find "$@" -path '*/objects/*' -type f | wc -l; }; `
	const readFiles = `for index in {1..40}; do curl -fsS "$PUBLIC_URL/files/tree/$index" | cmp - tree/$index; done`
	m.waitUntil(countFiles + `test "$(count "$DATA")" -eq 40`)
	m.runScript(`mirrormesh disk add a || echo "code $?"`, "adds no space", "code 2")
	m.runScript(`mirrormesh disk add tree --force || echo "code $?"`, "files that are not its own", "code 1")
	m.runScript(`mirrormesh disk drain "$DATA" || echo "code $?"`, "add a disk first", "code 1")
	m.runScript(`mirrormesh disk add a --force; mirrormesh disk add b/ --force`, "/b ", "online")
	m.runScript(`mirrormesh disk drain "$DATA"; `+readFiles, "The data directory has no intact object")
	m.waitUntil(countFiles + `test "$(count "$DATA") $(count a b)" = "0 40" && test "$(count a)" -gt 0 && test "$(count b)" -gt 0`)
	m.runScript(`mirrormesh disk remove a || echo "code $?"`, "to keep its files", "code 2")

	m.runScript(`mv a unmounted; mkdir a; ` + readFiles)
	m.waitUntil(`curl -fsS "$ADMIN_URL/metrics" | grep '^mirrormesh_storage_disk_state{directory=".*/a",state="offline"} 1'`)
	m.runScript(`mirrormesh doctor || echo "code $?"`, "/a: offline", "/b: online", "code 1")
	m.runScript(`mirrormesh status --config "$MIRRORMESH_CONFIG"`, "Local disk", "offline", "0 excluded")
	m.waitUntil(countFiles + `test "$(count b)" -eq 40`)

	m.runScript(`rmdir a; mv unmounted a`)
	m.waitUntil(countFiles + `test "$(count a b)" -eq 40 && mirrormesh disk list | grep '/a .*online'`)
	m.runScript(`mirrormesh disk drain a; rm -r a; `+readFiles, "safe to unmount")
	m.runScript(countFiles + `test "$(count b)" -eq 40; ! grep -F "$PWD/a" "$MIRRORMESH_CONFIG"`)
	m.waitUntil(`curl -s "$ADMIN_URL/readyz" | grep '"state": "verified"'`)
	m.waitForHolders("tree/1", 5)
	m.runScript(`test "$(grep -c 'msg=started' "` + m.own.LogFile + `")" -eq 1`)
}
