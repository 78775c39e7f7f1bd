package fallback

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/session"
)

// Packets that leave within tryLength are one try, and doubtAfter tries with no answer put the way in doubt.
// The protocol repeats whatever it needs answered, so a node on a good network never probes.
const tryLength, doubtAfter = 100 * time.Millisecond, 3

// serverProof is how long one server's answer shows that others are silent for reasons of their own. If they are
// overloaded, probes and dials would only add to that.
const serverProof = 2 * time.Minute

// busyProof is how long a keeper's word that it is busy explains any silence.
const busyProof = time.Minute

// silence notices from a node's own traffic that its way may be shut. Servers are counted apart, since members in
// the same office answer through any firewall.
type silence struct {
	anybody, servers tries
	// sentAt is when the node last sent anything. Tries of servers count from provenUntil on.
	sentAt, provenUntil mono.Time
	// busyUntil is until when that word holds.
	busyUntil mono.Time
	// broken is true if any packet has come since the last search began.
	broken bool
}

type tries struct {
	count int
	last  mono.Time
}

func (t *tries) add(now mono.Time) (doubted bool) {
	if t.count > 0 && now.Sub(t.last) < tryLength {
		return false
	}
	t.count, t.last = t.count+1, now
	return t.count >= doubtAfter
}

// sent reports whether a packet is one try too many.
func (s *silence) sent(now mono.Time, packet []byte) bool {
	doubted := s.anybody.add(now)
	if s.sentAt = now; now >= s.provenUntil && (link.Kind(packet[0]) == link.KindRegister || session.IsHello(packet)) {
		return s.servers.add(now) || doubted
	}
	return doubted
}

func (s *silence) heard(packet []byte) {
	if s.anybody, s.broken = (tries{}), true; fromServer(packet) {
		s.servers, s.provenUntil = tries{}, s.sentAt.Add(serverProof)
	}
	if session.IsBusy(packet) {
		s.busyUntil = s.sentAt.Add(busyProof)
	}
}

func fromServer(packet []byte) bool {
	kind := link.Kind(packet[0])
	echo := kind == link.KindKeepAlive && len(packet) == 1
	return echo || kind == link.KindChallenge || kind == link.KindRoster || kind == kindAnswer || session.Owns(packet)
}

func (s *silence) explained() bool { return s.sentAt < s.busyUntil }

func (s *silence) doubted() bool {
	return max(s.anybody.count, s.servers.count) >= doubtAfter && !s.explained()
}
