// A phone stores its resumption tickets for its next run.

package e2e_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// resumed counts the sessions that have begun with a ticket.
func resumed(f Fleet) (count uint64) {
	for _, k := range f.Keepers {
		status, _ := k.Status()
		count += status.Resumed
	}
	return count
}

func TestAnAppThatIsStartedAgainResumesItsSessions(t *testing.T) {
	t.Parallel()
	p := NewKeptPair(t, "")
	p.Ann.Stop()
	p.Bob.Stop()
	for range 3 {
		before := resumed(p.Fleet)
		p.Bob.Restart()
		Must(p.Bob.SyncBy(Context(t), skein.ByKeepers))
		p.Bob.Stop()
		Eventually(t, "two resumed sessions", func() bool { return resumed(p.Fleet) >= before+2 })
	}
}

// A kill leaves the file as it is, so it must not wait for the next Sleep or Close.
func TestATicketThatHasBeenShownLeavesTheFolder(t *testing.T) {
	t.Parallel()
	p := NewKeptPair(t, "")
	p.Bob.Stop()
	keepersNamed := func() (count int) {
		stored, _ := os.ReadFile(filepath.Join(p.Bob.Dir, "tickets"))
		for _, k := range p.Keepers {
			if key := k.Key(); bytes.Contains(stored, key[:]) {
				count++
			}
		}
		return count
	}
	if count := keepersNamed(); count < 2 {
		t.Fatalf("it has stored %d tickets", count)
	}
	for _, k := range p.Keepers { // so no new tickets come
		Check(k.Close())
	}
	p.Bob.Restart()
	p.Bob.Node.Wake()
	Eventually(t, "a file without those tickets", func() bool { return keepersNamed() == 0 })
}
