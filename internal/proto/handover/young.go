package handover

import (
	"slices"
	"sort"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/elect"
	"kestrel.example/skein/internal/proto/mono"
)

// A burst begins with solo messages, and all later ones cite them. Each floods the channel by itself, so the
// stream would wait for the slowest of a hundred floods. Instead its first bundles hold copies of them.

type youngSolo struct {
	bundle *wire.Bundle
	at     mono.Time
}

func (q *Queue) firstYoung(now mono.Time, trip time.Duration) int {
	return sort.Search(len(q.young), func(i int) bool { return now.Sub(q.young[i].at) < youngTrips*trip })
}

// Young returns the solo messages that may not have reached everybody yet.
func (q *Queue) Young(now mono.Time, trip time.Duration) (solos []*wire.Bundle) {
	for _, y := range q.young[q.firstYoung(now, trip):] {
		solos = append(solos, y.bundle)
	}
	return solos
}

// Supply gives a new carrier those of them that self wrote. No answer is awaited, since they are published already.
func (q *Queue) Supply(now mono.Time, carrier elect.Route, self wire.Key, top uint64, trip time.Duration) {
	own := slices.DeleteFunc(q.Young(now, trip), func(b *wire.Bundle) bool { return b.Publisher != self })
	for round := range frame.MaxCopies {
		q.post(now, carrier, own, round == 0, top, 2*trip)
	}
}
