package testprogram

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// FindInEnvironment returns the path of a program of test/environment.yml, such as "python". The
// environment is at MIRRORMESH_TEST_ENVIRONMENT, or else where `make test-environment` installs it.
func FindInEnvironment(t testing.TB, program string) string {
	t.Helper()
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatalf("go env GOMOD: %v", err)
	}
	directory := cmp.Or(os.Getenv("MIRRORMESH_TEST_ENVIRONMENT"), filepath.Join(filepath.Dir(string(moduleFile)), ".tools", "environment"))
	path, err := exec.LookPath(filepath.Join(directory, "bin", program))
	if err != nil {
		ReportMissing(t, fmt.Errorf("%w; run `make test-environment`", err))
	}
	return path
}

// BuildClientVariables returns the whole process environment of a third-party client: an empty home
// directory, no credentials, no proxy, and no lookup of instance metadata.
func BuildClientVariables(t testing.TB) []string {
	return []string{
		"HOME=" + t.TempDir(), "LANG=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true", "AWS_NO_SIGN_REQUEST=YES", "PROJ_NETWORK=OFF",
	}
}
