package logqueue

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

// gate takes nothing until it is opened.
type gate struct {
	open chan struct{}
	bytes.Buffer
}

func (g *gate) Write(p []byte) (int, error) {
	<-g.open
	return g.Buffer.Write(p)
}

func TestStalledLogKeepsTheOldestLinesAndCountsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out := &gate{open: make(chan struct{})}
		log, flush := New(slog.New(slog.NewTextHandler(out, nil)))
		log.Debug("under the level")
		log.Info("stalls")
		synctest.Wait()
		for i := range limit + 7 {
			log.With("from", "test").Info("line", "number", i)
		}
		flush() // gives up
		close(out.open)
		flush()

		lines := strings.Split(strings.TrimSpace(out.String()), "\n")
		if len(lines) != limit+2 || !strings.HasSuffix(lines[limit+1], `lost lines" count=7`) {
			t.Fatalf("%d lines, of which the last is %s", len(lines), lines[len(lines)-1])
		}
		for i, line := range lines[1 : limit+1] {
			if !strings.HasSuffix(line, fmt.Sprint("from=test number=", i)) {
				t.Fatalf("line %d is %s", i, line)
			}
		}
	})
}
