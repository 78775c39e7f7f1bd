package session

import (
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
