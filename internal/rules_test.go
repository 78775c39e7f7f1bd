// Package internal_test holds the protocol's packages to the rules that let the simulator replay them.
package internal_test

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "kestrel.example/skein/"

// banned says why protocol code may not use a package, or one name from it.
var banned = map[string]string{
	"os": "the disk comes in as a disk.FS", "syscall": "the disk comes in as a disk.FS",
	"net": "packets come in as arguments", "net/http": "packets come in as arguments",
	"log": "what happens goes out as events", "log/slog": "what happens goes out as events",
	"context": "nothing blocks", "sync.Mutex": "one goroutine drives it", "sync.RWMutex": "one goroutine drives it",
	"crypto/rand": "randomness comes in as an argument", "math/rand": "randomness comes in as an argument",
	"time.Now": timeIsAnArgument, "time.Since": timeIsAnArgument, "time.Until": timeIsAnArgument, "time.Sleep": timeIsAnArgument,
	"time.After": timeIsAnArgument, "time.AfterFunc": timeIsAnArgument, "time.NewTimer": timeIsAnArgument, "time.NewTicker": timeIsAnArgument,
}

const timeIsAnArgument = "time comes in as an argument"

// seeded lists the names of math/rand/v2 that do not draw from the global generator.
var seeded = []string{"Rand", "ChaCha8", "PCG", "New", "NewChaCha8", "NewPCG"}

func dependencies(t *testing.T, packages ...string) []string {
	t.Helper()
	out, err := exec.Command("go", append([]string{"list", "-deps"}, packages...)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.Fields(string(out))
}

func TestProtocolOnlyComputes(t *testing.T) {
	files, checked := token.NewFileSet(), 0
	for _, name := range dependencies(t, "./proto/engine", "./net/introducer") {
		dir, ours := strings.CutPrefix(name, module+"internal/")
		if !ours || dir == "store/disk" { // it holds the real file system as well as the interface
			continue
		}
		paths, _ := filepath.Glob(filepath.Join(dir, "*.go"))
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
			file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			checked++
			ast.Inspect(file, func(node ast.Node) bool {
				if offence := offenceOf(node); offence != "" {
					t.Errorf("%v: %s", files.Position(node.Pos()), offence)
				}
				return true
			})
		}
	}
	if checked == 0 {
		t.Error("no file was checked")
	}
}

func offenceOf(node ast.Node) string {
	var name string
	switch node := node.(type) {
	case *ast.GoStmt, *ast.ChanType:
		return "no goroutines or channels: one goroutine drives it"
	case *ast.ImportSpec:
		name, _ = strconv.Unquote(node.Path.Value)
	case *ast.SelectorExpr:
		if from, ok := node.X.(*ast.Ident); ok {
			name = from.Name + "." + node.Sel.Name
			if from.Name == "rand" && !slices.Contains(seeded, node.Sel.Name) {
				return "no " + name + ": randomness comes in as an argument"
			}
		}
	}
	if why, ok := banned[name]; ok {
		return "no " + name + ": " + why
	}
	return ""
}

func TestProductDoesNotDependOnTheLab(t *testing.T) {
	for _, name := range dependencies(t, "..", "../mobile", "../cmd/skein") {
		if strings.HasPrefix(name, module+"lab") {
			t.Error("it imports", name)
		}
	}
}

// maxFileLines is the length at which a file surely has more than one job.
const maxFileLines = 600

func TestNoFileIsTooLong(t *testing.T) {
	err := fs.WalkDir(os.DirFS("."), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := os.ReadFile(name)
		count := bytes.Count(text, []byte("\n"))
		if count > maxFileLines {
			t.Errorf("%s has %d lines", name, count)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
