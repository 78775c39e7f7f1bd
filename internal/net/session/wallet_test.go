package session

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

func TestTheNextRunResumesWithStoredTicketsUnlessTheyAreOldOrCutShort(t *testing.T) {
	for _, c := range []struct {
		later   time.Duration
		cut     int
		resumes bool
	}{{time.Hour, 0, true}, {ticketLife, 0, false}, {time.Hour, 1, false}} {
		l, wall := resumable(t, link.Secure{}), time.Unix(1e9, 0)
		stored := l.ends[phone].ExportTickets(l.now, wall)
		l.start(phone)
		l.ends[phone].ImportTickets(l.now, wall.Add(c.later), stored[:len(stored)-c.cut])
		if hello, resumed := l.wake(t, 15); resumed != c.resumes || IsResumingHello(hello) != c.resumes {
			t.Errorf("%+v: a hello of the kind %x was resumed: %v", c, hello[0], resumed)
		}
	}
}

// A folder with no channels gets a new key if its own is deleted. A ticket would make the node pass for its old self.
func TestTicketsThatAnotherKeyHasStoredAreNotUsed(t *testing.T) {
	l, wall := resumable(t, link.Secure{}), time.Unix(1e9, 0)
	stored := l.ends[phone].ExportTickets(l.now, wall)
	config := l.ends[phone].config
	config.Key = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{99}, ed25519.SeedSize))
	renamed := New(config)
	if renamed.ImportTickets(l.now, wall, stored); len(stored) == 0 || len(renamed.tickets) > 0 {
		t.Errorf("it has taken %d tickets from %d bytes", len(renamed.tickets), len(stored))
	}
}
