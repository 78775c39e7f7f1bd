package push

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// The table is a part of the channel's metadata.

// Digest is that of a metadata.Part.
func (p *Pusher) Digest() uint64 { return p.table.digest(allRows) }

// Items is that of a metadata.Part.
func (p *Pusher) Items() ([]uint64, func(int) []byte) {
	hashes := make([]uint64, len(p.table.rows))
	for i, row := range p.table.rows {
		hashes[i] = row.hash
	}
	return hashes, func(i int) []byte { return p.table.rows[i].appendCopy(nil) }
}

// Storing is that of a metadata.Part.
func (p *Pusher) Storing() bool { return p.writing || len(p.unsaved) > 0 }

// TakeRows merges and stores a sibling's rows.
func (p *Pusher) TakeRows(now mono.Time, rows []byte) {
	var last Subscription
	for r, wall := wire.NewReader(rows), p.channel.Wall(); r.Len() > 0; {
		switch s := readSubscription(&r); {
		case r.Err() != nil:
		case s.Serial == 0:
			p.takeKnown(now, wordOf(last), []byte(s.Endpoint))
		default:
			if last = s; !s.expired(wall) && len(p.table.rows) < 2*maxSubscribers {
				p.take(now, s, maxSkew)
			}
		}
	}
	p.save()
}
