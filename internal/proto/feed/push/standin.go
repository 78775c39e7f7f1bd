package push

import (
	"encoding/binary"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// One push service may fail for one keeper while the others work. That keeper then names the subscribers that it cannot reach, and
// a sibling pushes to those alone. If the sibling pushed to all, one dead endpoint would have every member pushed three times.

// watchFor is how long the siblings ask about a push that is owed with no news, as after a pause.
const watchFor = 30 * time.Second

// stuckRows returns the hashes of the rows that a sibling should push to.
func (p *Pusher) stuckRows(now mono.Time) (hashes []byte) {
	for i := 0; p.pending > 0 && i < len(p.table.rows); i++ {
		if row := p.table.rows[i]; row.queued && row.loud() && row.stuck(now) {
			hashes = binary.BigEndian.AppendUint64(hashes, row.hash)
		}
	}
	return hashes
}

// standsInFor reports whether this keeper is the next after a seat that can push. If it fails too, it names the rows in turn.
func (p *Pusher) standsInFor(now mono.Time, seat int) bool {
	own, acts := p.channel.Seat()
	before := (own + fleet.Seats - 1) % fleet.Seats
	between := &p.siblings[before]
	return !acts && (seat == before || !between.takesStuck || between.stage == lacking || now.Sub(between.heardAt) >= stepIn)
}

// standIn pushes the news up to an end of the log to the rows that a sibling has named.
func (p *Pusher) standIn(now mono.Time, seat int, r *wire.Reader, end uint64) {
	if !p.standsInFor(now, seat) || p.barred(now) {
		return
	}
	stuck, fresh := map[uint64]bool{}, p.noticed < end
	for r.Len() > 0 {
		stuck[r.Uint64()] = true
	}
	if fresh {
		p.notices, p.noticed = p.gather(now, 0, end), end
	}
	for _, row := range p.table.rows {
		if !stuck[row.hash] || row.queued && !fresh {
			continue
		}
		if row.newsAfter(row.served, p.notices) != nil {
			p.enqueue(now, row, &p.queues[mainLane])
			p.sweptAt = now
		}
	}
}
