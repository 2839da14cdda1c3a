package mount

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(t, testnet.WaitUntil(ctx, check))
}

func waitForIOError(t *testing.T, path string) {
	t.Helper()
	waitUntil(t, func() error {
		if _, err := os.ReadFile(path); !errors.Is(err, syscall.EIO) {
			return errors.Join(fmt.Errorf("read path=%q: expected EIO", path), err)
		}
		return nil
	})
}

func TestRetirementsReachAMountAfterARecovery(t *testing.T) {
	t.Parallel()
	mesh, backup := apitest.Start(t, 1), apitest.Start(t, 1)
	files := map[string][]byte{"early": {1}, "empty": {}, "late": {2}, "kept": {3}}
	backup.Publish(files)
	mesh.Publish(files)
	files["lost"] = []byte{4}
	mesh.Publish(map[string][]byte{"lost": files["lost"]})
	mountPoint, _ := startMount(t, mesh, "", time.Minute)
	for name, data := range files {
		checkContent(t, mountPoint, name, data)
	}
	mesh.RecoverFrom(t, backup)
	backup.Source.Retire("consent", "early", "empty")
	waitForIOError(t, mountPoint+"/lost")
	waitForIOError(t, mountPoint+"/early")
	waitForIOError(t, mountPoint+"/empty")
	checkContent(t, mountPoint, "late", files["late"])
	backup.Source.Retire("consent", "late")
	waitForIOError(t, mountPoint+"/late")
	checkContent(t, mountPoint, "kept", files["kept"])
}

func TestOnlyAFatalSignalEndsALookupDuringAnOutage(t *testing.T) {
	t.Parallel()
	mesh, files := apitest.Start(t, 1), map[string][]byte{}
	for index := range 2000 { // The mount starts with only the first pages of this manifest.
		files[fmt.Sprintf("%04d", index)] = []byte{1}
	}
	mesh.Publish(files)
	mountPoint, _ := startMount(t, mesh, "", time.Hour, func(config *Config) { config.PollInterval = time.Hour })
	mesh.Servers[0].SetFault(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
	startLookup := func() *exec.Cmd {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		t.Cleanup(cancel)
		command := exec.CommandContext(ctx, "test", "-e", mountPoint+"/1500")
		require.NoError(t, command.Start())
		waitUntil(t, func() error {
			if call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", command.Process.Pid)); string(call) != "request_wait_answer" {
				return fmt.Errorf("wchan=%q, expected a wait for the mount", call)
			}
			return nil
		})
		require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
		time.Sleep(time.Second)
		require.NoError(t, command.Process.Signal(syscall.SIGCONT))
		return command
	}
	killed := startLookup()
	require.NoError(t, killed.Process.Signal(syscall.SIGTERM))
	_ = killed.Wait()
	require.Equal(t, "signal", killed.ProcessState.Sys().(syscall.WaitStatus).Signal(), syscall.SIGTERM)
	suspended := startLookup()
	mesh.Servers[0].SetFault(nil)
	require.NoError(t, suspended.Wait())
}

func TestLyingMirrorDoesNotEndTheWaitForAnOutage(t *testing.T) {
	t.Parallel()
	mesh, data := apitest.Start(t, 2), generateBytes(100_000)
	mesh.Publish(map[string][]byte{"file": data})
	mountPoint, _ := startMount(t, mesh, "", time.Minute)
	mesh.Servers[0].SetFault(apitest.RewriteBody(func(request *http.Request, body []byte) []byte {
		if apitest.IsObjectRequest(request) && len(body) > 0 {
			body[len(body)-1] ^= 1
		}
		return body
	}))
	mesh.Servers[1].SetFault(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
	defer time.AfterFunc(3*time.Second, func() { mesh.Servers[1].SetFault(nil) }).Stop()
	checkContent(t, mountPoint, "file", data)
}

func TestStopLeavesALaterMountOfTheSameDirectory(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": {1}})
	mountPoint, stop := startMount(t, mesh, "", 0)
	open, err := os.Open(mountPoint)
	require.NoError(t, err, detachMount(mountPoint))
	defer func() { _ = open.Close() }()
	startMount(t, mesh, "", 0, func(config *Config) { config.MountPoint = mountPoint })
	require.NoError(t, stop())
	checkContent(t, mountPoint, "file", []byte{1})
}

func TestRetiredFileHidesNoRetiredDirectoryOfItsName(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	for _, path := range []string{"run", "run/0.0"} {
		mesh.Publish(map[string][]byte{path: []byte(path), "kept": {1}})
		mesh.Source.Retire("consent", path)
	}
	mountPoint, _ := startMount(t, mesh, "", 0)
	checkReadError(t, mountPoint, "run/0.0", syscall.EIO)
}
