// Command structure prints figures on the structure of the product code in a checkout.
// It counts every Go file but tests, test helpers, benchmarks and tools.
//
//	go run -C tools ./structure "$PWD"
package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"log"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	excludedPathPattern = regexp.MustCompile(`_test\.go$|^(\.|benchmarks/|tools/|internal/testing/|cmd/mirrormesh-testnet/)|test/`)
	durationPattern     = regexp.MustCompile(`\btime\.((Nano|Micro|Milli)second|Second|Minute|Hour)\b`)
	receiverPattern     = regexp.MustCompile(`\w+`)
)

type typeCounts struct{ fieldCount, mutexCount, methodCount int }

type counter struct {
	files                                                                        *token.FileSet
	types                                                                        map[string]typeCounts
	lineCount, functionLineCount, branchCount, durationCount, longConditionCount int
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: structure DIRECTORY")
	}
	checkout, c := os.DirFS(os.Args[1]), &counter{files: token.NewFileSet(), types: map[string]typeCounts{}}
	err := fs.WalkDir(checkout, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || excludedPathPattern.MatchString(name) {
			return err
		}
		file, err := parser.ParseFile(c.files, path.Join(os.Args[1], name), nil, 0)
		if err == nil {
			c.lineCount += c.files.File(file.Pos()).LineCount()
			ast.Inspect(file, func(node ast.Node) bool { c.countNode(path.Dir(name), node); return true })
		}
		return err
	})
	readme, readErr := fs.ReadFile(checkout, "README.md")
	if err := cmp.Or(err, readErr); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("lines\t%d\nduration constants\t%d\nconditions of 4 terms or more\t%d\nbranches per 100 lines of functions\t%.1f\nwords in the README\t%d\n",
		c.lineCount, c.durationCount, c.longConditionCount, 100*float64(c.branchCount)/float64(c.functionLineCount), len(strings.Fields(string(readme))))
	for _, name := range slices.Sorted(maps.Keys(c.types)) {
		if counts := c.types[name]; counts.methodCount >= 50 {
			fmt.Printf("%s\t%+v\n", name, counts)
		}
	}
}

func (c *counter) countNode(directory string, node ast.Node) {
	switch node := node.(type) {
	case *ast.FuncDecl:
		c.functionLineCount += c.files.Position(node.End()).Line - c.files.Position(node.Pos()).Line + 1
		if node.Recv != nil {
			name := directory + "." + receiverPattern.FindString(types.ExprString(node.Recv.List[0].Type))
			counts := c.types[name]
			counts.methodCount++
			c.types[name] = counts
		}
	case *ast.TypeSpec:
		if structure, isStruct := node.Type.(*ast.StructType); isStruct {
			counts := c.types[directory+"."+node.Name.Name]
			counts.fieldCount = structure.Fields.NumFields()
			for _, field := range structure.Fields.List {
				if strings.HasSuffix(types.ExprString(field.Type), "Mutex") {
					counts.mutexCount += max(1, len(field.Names))
				}
			}
			c.types[directory+"."+node.Name.Name] = counts
		}
	case *ast.ValueSpec:
		for index, value := range node.Values {
			if object := node.Names[index].Obj; object != nil && object.Kind == ast.Con && durationPattern.MatchString(types.ExprString(value)) {
				c.durationCount++
			}
		}
	case *ast.IfStmt:
		c.branchCount++
		if countTerms(node.Cond) >= 4 {
			c.longConditionCount++
		}
	case *ast.ForStmt, *ast.RangeStmt, *ast.CaseClause, *ast.CommClause:
		c.branchCount++
	case *ast.BinaryExpr:
		if node.Op == token.LAND || node.Op == token.LOR {
			c.branchCount++
		}
	}
}

// countTerms returns the number of operands that && and || join in condition.
func countTerms(condition ast.Expr) int {
	if binary, isBinary := ast.Unparen(condition).(*ast.BinaryExpr); isBinary && (binary.Op == token.LAND || binary.Op == token.LOR) {
		return countTerms(binary.X) + countTerms(binary.Y)
	}
	return 1
}
