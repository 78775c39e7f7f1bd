package pace

import (
	"flag"
	"testing"
)

func TestMain(m *testing.M) {
	flag.IntVar((*int)(&chosen), "design", 0, "the controller to test")
	m.Run()
}
