package walkthrough

import (
	"fmt"
	"os"
	"testing"
	"time"
)

// mountFaults has each fault of the disk at mount/a, and the commands that end it.
var mountFaults = []struct{ name, fail, restore string }{
	{"unmount", `umount -l mount/a`, `mount "$(cat a.device)" mount/a`},
	{"shutdown", // EXT4_IOC_SHUTDOWN without a flush, after which every read and write fails.
		`python3 -c 'import fcntl, os, struct; fcntl.ioctl(os.open("mount/a", os.O_RDONLY), 0x8004587D, struct.pack("I", 2))'`,
		`umount mount/a && mount "$(cat a.device)" mount/a`},
	{"freeze", `fsfreeze --freeze mount/a`, `fsfreeze --unfreeze mount/a`},
	{"old image", `umount -l mount/a`, `mount -o loop old.img mount/a`},
}

// It needs root and loop devices: MIRRORMESH_TEST_MOUNTS=1 unshare --mount go test ./test/walkthrough -run RealMounts.
func TestRealMountsFailDuringUploadsReadsAndAudits(t *testing.T) {
	if os.Getenv("MIRRORMESH_TEST_MOUNTS") == "" {
		t.Skip("mounts loop devices; set MIRRORMESH_TEST_MOUNTS")
	}
	m := startMesh(t, 5)
	defer func() { // The context of a script ends before the cleanup functions run.
		_, _ = m.tryScript(`fsfreeze --unfreeze mount/a || true; for disk in a b; do umount -l mount/$disk || true; losetup -d "$(cat $disk.device)" || true; done`) // Some may be gone.
	}()
	m.runScript(`for disk in a b; do
		truncate -s 200M $disk.img; mkfs.ext4 -q $disk.img; losetup --find --show $disk.img > $disk.device
		mkdir -p mount/$disk; mount "$(cat $disk.device)" mount/$disk; mirrormesh disk add mount/$disk
	done; mirrormesh disk drain "$DATA"`)
	const publish = `mkdir tree%[1]d; for index in {1..40}; do head -c 200000 /dev/urandom > tree%[1]d/$index; done; mirrormesh publish tree%[1]d --as tree%[1]d --key "$KEY"`
	waitForCopies := func(directories string, treeCount int) {
		m.waitUntil(fmt.Sprintf(`test "$(find %s -type f | wc -l)" -eq %d`, directories, 40*treeCount))
	}
	m.runScript(fmt.Sprintf(publish, 0))
	waitForCopies("mount/?/objects", 1)
	m.runScript(`sync -f mount/a; cp --sparse=always a.img old.img`)
	stopReads := m.startProgram(`while true; do for file in tree0/*; do curl -fsS "$PUBLIC_URL/files/$file" | cmp - $file || echo $file >> failed-reads; done; done`)
	for index, fault := range mountFaults {
		start := time.Now()
		m.runScript(fmt.Sprintf(`(sleep 0.2; %s) & `+"\n", fault.fail) + fmt.Sprintf(publish, index+1) + "; wait")
		m.waitUntil(`mirrormesh disk list | grep 'mount/a .*offline'`)
		offline := time.Since(start)
		waitForCopies("mount/b/objects", index+2)
		t.Logf("%s: offline after %v, all files on the other disk after %v", fault.name, offline, time.Since(start))
		m.waitUntil(fault.restore)
		m.waitUntil(`mirrormesh disk list | grep 'mount/a .*online' && test -n "$(find mount/a/objects -type f)"`)
		waitForCopies("mount/?/objects", index+2)
		m.waitUntil(`curl -s "$ADMIN_URL/readyz" | grep '"state": "verified"'`)
	}
	m.runScript(`mirrormesh disk drain mount/a`, "safe to unmount")
	m.waitUntil(`umount mount/a`)
	stopReads()
	m.runScript(`test ! -e failed-reads; test -z "$(ls -A mount/a)"; mirrormesh scrub; mirrormesh status`, "0 excluded")
	waitForCopies("mount/b/objects", 1+len(mountFaults))
}
