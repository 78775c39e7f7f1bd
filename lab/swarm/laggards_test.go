package swarm

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/skein/lab/swarm/record"
)

// oneDeaf is Skein in which the app of phone 3 gets nothing.
type oneDeaf struct{ Skein }

type deafNode struct{ skeinNode }

func (d oneDeaf) Open(p *Phone) (Node, error) {
	node, err := d.Skein.Open(p)
	if err == nil && p.Index == 3 {
		node = deafNode{node.(skeinNode)}
	}
	return node, err
}

func (deafNode) Follow(ctx context.Context, _ int, _ record.Position, _ func(Delivery)) error {
	<-ctx.Done()
	return nil
}

func TestAPhoneThatIsBehindAtTheDeadlineIsDescribed(t *testing.T) {
	t.Parallel()
	s, dir := small(t, "1s"), t.TempDir()
	s.Keepers, s.Channels[0].Keepers = 3, 3
	if _, err := Run(t.Context(), Config{Scenario: s, System: oneDeaf{}, Slice: Slice{Disks: filepath.Join(dir, "disks"), Records: dir}}); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(laggardsPath(dir))
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"\nphone 3 has read 20 of ", "\nstatus: {", "\ngaps: [", "\nclient: "} {
		if !strings.Contains(string(text), want) {
			t.Errorf("%q is lacking in:\n%s", want, text)
		}
	}
}
