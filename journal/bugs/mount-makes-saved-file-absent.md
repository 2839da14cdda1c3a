# On a mount, saved files looked absent

**Found by** a model tester: six scripts. Programs take any error of `stat` for absence, and Zarr then returns zeros.

**Cause.** Each had its own.

| Script | Cause | Fix |
|---|---|---|
| `mount-signal-makes-file-absent` | Any signal ended a waiting lookup with EINTR | The wait ends only if a pending signal kills the caller |
| `interrupt-unmounts-background-mount` | The program handled SIGINT though its parent ignored it | No command does |
| `mount-sigterm-unmounts-successor` | The exit unmounted whatever had the path | It compares the device number first |
| `mount-hides-files-of-retired-directory` | A retired file hid the retired directory of its name | The directory wins |
| `dead-mount-stays-behind-symlink` | The link was resolved after the dead mount's removal | It is resolved first, through an `O_PATH` descriptor |
| `mount-liar-ends-outage-wait` | One false answer among refused connections was final | The mount repeats what the other readers repeat |

**Fix.** As in the table. The first attempt at signals looked only for a pending SIGKILL, which the kernel sets for any fatal signal. It does not while another signal is pending, and the test hung on SIGTERM after SIGSTOP. The mount now reads the masks.

**Test.** Those of `internal/cli/mount/presence_linux_test.go`, and `TestMountRestartsBehindASymbolicLinkAndKeepsAnIgnoredInterrupt`.

**Cost.** A handler for Ctrl-C runs only after the outage. A caller that `/proc` hides from the mount cannot be killed until then either. A mount whose parent directory was renamed stays behind as a dead one. The lookup of a retired file takes one more scan.
