package swarm

import (
	"fmt"
	"math"
	"strings"
	"testing"
)

func TestMoreNodesThanTheLimitOnOpenFilesAllowsAreRefused(t *testing.T) {
	if err := checkOpenFiles(8); err != nil {
		t.Errorf("eight nodes: %v", err)
	}
	if err := checkOpenFiles(math.MaxInt32); !strings.Contains(fmt.Sprint(err), "ulimit -n") {
		t.Errorf("two billion nodes: %v", err)
	}
}
