package gateway_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

func TestAnonymousGDALFollowsTheStableAddressOverS3(t *testing.T) {
	t.Parallel()
	gdal, archive := testprogram.FindInEnvironment(t, "gdal"), newArchive(t, current)
	endpoint := strings.TrimPrefix(archive.startAddress(t, archive.startMirror(t)).URL, "http://")
	for suffix, expected := range map[string]string{"": replacement, "/epochs/1": replaced.getOriginal()} {
		outputPath := filepath.Join(t.TempDir(), "copy")
		command := exec.CommandContext(t.Context(), gdal, "vsi", "copy", "/vsis3/files/"+replaced.getPath(), outputPath)
		command.Env = []string{"AWS_S3_ENDPOINT=" + endpoint + suffix, "AWS_NO_SIGN_REQUEST=YES", "AWS_HTTPS=NO", "AWS_VIRTUAL_HOSTING=FALSE", "CPL_AWS_AUTODETECT_EC2=NO"}
		text, err := command.CombinedOutput()
		if actual, _ := os.ReadFile(outputPath); err != nil || string(actual) != expected {
			t.Errorf("suffix=%q: the copy has %q, expected %q: %v: %s", suffix, actual, expected, err, text)
		}
	}
}
