// Package internal_test holds the packages to the rules of docs/code.md: what the protocol may use, and which layer may import which.
package internal_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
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
	for _, name := range dependencies(t, "./proto/engine", "./proto/keeper", "./net/introducer") {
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

// importRules says what the packages in a folder of internal may not depend on, directly or through others.
// A folder includes those under it. docs/code.md explains the layers.
var importRules = []struct {
	why         string
	from, never []string
}{
	{
		why:   "the member never needs the keeper, and no part needs the engine that joins the parts",
		from:  []string{"proto/member", "proto/feed", "proto/acl", "proto/shared"},
		never: []string{"proto/keeper", "proto/engine"},
	},
	{
		why:   "a keeper's fronts and mirrors serve the feed without being members",
		from:  []string{"proto/feed", "proto/keeper/mirror", "proto/keeper/replica", "front"},
		never: []string{"proto/member", "proto/engine"},
	},
	{
		why:   "roles and bans mean the same, however the records have come",
		from:  []string{"proto/acl"},
		never: []string{"proto/feed"},
	},
	{
		why:   "a verdict is a function of the records alone",
		from:  []string{"proto/acl/policy"},
		never: []string{"proto/member", "proto/shared", "store", "net"},
	},
	{
		why:   "what all groups share needs none of them",
		from:  []string{"proto/shared"},
		never: []string{"proto/member", "proto/feed", "proto/acl"},
	},
	{
		why:   "the simulator runs the protocol with no driver, socket or timer",
		from:  []string{"proto"},
		never: []string{"node", "front", "net/udp", "net/timer", "net/websock", "net/fallback"},
	},
	{
		why:   "the layers under the protocol know nothing of it",
		from:  []string{"base", "format", "store", "folder", "net"},
		never: []string{"proto", "node", "front"},
	},
	{
		why:   "a byte layout needs no disk",
		from:  []string{"base", "format"},
		never: []string{"store", "folder"},
	},
}

func TestLayersImportOnlyWhatTheyMay(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	deps := map[string][]string{}
	for line := range strings.Lines(string(out)) {
		names := strings.Fields(line)
		deps[names[0]] = names[1:]
	}
	for _, rule := range importRules {
		for _, folder := range slices.Concat(rule.from, rule.never) {
			if _, err := os.Stat(folder); err != nil { // a rule must not lapse when a folder moves
				t.Error(err)
			}
		}
		for name, needs := range deps {
			for _, needed := range needs {
				if isUnder(name, rule.from) && isUnder(needed, rule.never) {
					t.Errorf("%s depends on %s, but %s", name, needed, rule.why)
				}
			}
		}
	}
}

func isUnder(name string, folders []string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(name+"/", module+"internal/"+folder+"/") })
}
