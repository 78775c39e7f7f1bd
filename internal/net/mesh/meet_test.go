package mesh

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

func TestMembersBehindSymmetricNATsMeetWithinAMoment(t *testing.T) {
	w := newWorld(t, 1, 0)
	server := w.phone(link.Public)
	server.join(1)
	a, b := w.phone(link.Symmetric).join(1, server), w.phone(link.Symmetric).join(1, server)
	w.run(time.Minute)
	a.Expect(w.now, b.contact())
	a.Sleep(w.now)
	b.Sleep(w.now)
	w.run(10 * time.Minute)
	a.Wake(w.now)
	b.Wake(w.now)
	w.within(time.Second, "the link", func() bool {
		a.MeetAbsent(w.now)
		return a.linkTo(b.id) != nil
	})
}
