package repository

import (
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// listExposedTypes returns the types that the declaration of object shows to another module.
func listExposedTypes(object types.Object) []types.Type {
	if alias, ok := object.Type().(*types.Alias); ok {
		return []types.Type{alias, alias.Rhs(), types.Unalias(alias)}
	}
	exposed := []types.Type{object.Type()}
	if _, isType := object.(*types.TypeName); !isType {
		return exposed
	}
	for method := range types.NewMethodSet(types.NewPointer(object.Type())).Methods() {
		if method.Obj().Exported() {
			exposed = append(exposed, method.Type())
		}
	}
	structure, isStruct := object.Type().Underlying().(*types.Struct)
	if !isStruct {
		return append(exposed, object.Type().Underlying())
	}
	for field := range structure.Fields() {
		if field.Exported() {
			exposed = append(exposed, field.Type())
		}
	}
	return exposed
}

func TestTheLibraryExposesNoInternalType(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "list", "-export", "-f", "{{.ImportPath}} {{.Export}}", "./client/...")
	command.Dir = repositoryRoot
	output, err := command.Output()
	if err != nil || len(output) == 0 {
		t.Fatalf("go list: output=%q err=%v", output, err)
	}
	for line := range strings.Lines(string(output)) {
		path, exportFile, _ := strings.Cut(strings.TrimSpace(line), " ")
		openExportFile := func(string) (io.ReadCloser, error) { return os.Open(exportFile) }
		library, err := importer.ForCompiler(token.NewFileSet(), "gc", openExportFile).Import(path)
		require.NoError(t, err)
		for _, name := range library.Scope().Names() {
			for _, exposed := range listExposedTypes(library.Scope().Lookup(name)) {
				if token.IsExported(name) && strings.Contains(exposed.String(), modulePrefix+"internal/") {
					t.Errorf("%s.%s exposes %s", library.Name(), name, exposed)
				}
			}
		}
	}
}
