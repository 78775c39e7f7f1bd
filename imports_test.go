package skein_test

import (
	"os/exec"
	"strings"
	"testing"

	"go.uber.org/goleak"

	. "kestrel.example/skein/internal/nodetest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// An app pays in size and memory for all that these packages import.
func TestLibraryImportsNothingHeavy(t *testing.T) {
	t.Parallel()
	for path := range strings.FieldsSeq(string(Must(exec.Command("go", "list", "-deps", ".", "./mobile").Output()))) {
		for _, heavy := range []string{"skein/tunnel", "httpapi", "webpush", "prometheus", "protobuf", "kong", "chromedp", "testing"} {
			if strings.Contains(path, heavy) {
				t.Errorf("the library imports %s", path)
			}
		}
	}
}
