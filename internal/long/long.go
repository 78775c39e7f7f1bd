// Package long keeps a plain `go test` short. Tests run in full when they are asked for by name, so `-run .` runs all of them.
package long

import (
	"flag"
	"testing"
)

// Wanted reports whether the tests are to run in full.
func Wanted() bool { return flag.Lookup("test.run").Value.String() != "" }

// Skip ends a long test, unless it is wanted.
func Skip(t testing.TB) {
	t.Helper()
	if !Wanted() {
		t.Skip("this test is long: ask for it with -run")
	}
}

// Seeds returns how many of a test's seeds to try: all if that is wanted, and otherwise a tenth.
func Seeds[N int | int64](all N) N {
	if Wanted() {
		return all
	}
	return (all + 9) / 10
}
