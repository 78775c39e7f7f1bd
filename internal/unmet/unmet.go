// Package unmet marks as an expected failure a bound that the system is known to miss, at least on some seeds:
// one on speed or cost, or an open bug that only the simulator has shown.
//
// The test runs and measures in full, and its other checks fail it as usual. Only the marked bound cannot.
// Any change to timing draws a simulated run anew, so meeting the bound once fails nothing either.
// `go test -v ./... | grep EXPECTED` lists them, and -unmet makes each one count.
package unmet

import (
	"flag"
	"fmt"
	"testing"
)

var counts = flag.Bool("unmet", false, "fail on the bounds that the system is known to miss")

// Bound reports a measurement against such a bound. The message should give both.
func Bound(t testing.TB, met bool, format string, args ...any) {
	t.Helper()
	switch measured := fmt.Sprintf(format, args...); {
	case met:
		t.Log("EXPECTED TO FAIL, but passes this time:", measured)
	case *counts:
		t.Error(measured)
	default:
		t.Log("EXPECTED FAILURE:", measured)
	}
}
