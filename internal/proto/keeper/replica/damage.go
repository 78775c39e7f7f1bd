package replica

import (
	"slices"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// A damaged record makes its keeper the one whose disk has failed. If it was kept, a second keeper has it too, unless that
// one's disk is not whole. So a keeper with a whole disk need not wait for it: it copies what the third one holds anyway.

const (
	// mostDamaged is how many such IDs an entry names.
	mostDamaged = 256
	// vainFetches leaves a link the time to bring the sound records under a damaged one.
	vainFetches = 5
)

func (s *Seats) damaged(channel wire.ChannelID) []wire.ID {
	ids := slices.Compact(slices.SortedFunc(slices.Values(s.host.Damaged(channel)), wire.ID.Compare))
	return ids[max(0, len(ids)-mostDamaged):]
}

// excuseDamaged lets the keeper count although it lacks a sibling's damaged records. It goes on fetching them.
func (s *Seats) excuseDamaged(p *peer, d *debt) {
	if i := fleet.ShardOf(d.channel); !d.bars || len(d.damaged) == 0 || !s.whole(i, &s.shards[i]) {
		return
	}
	lacking := s.host.Want(d.channel, d.heads).IDs
	if len(lacking) == 0 || slices.ContainsFunc(lacking, func(id wire.ID) bool { return !slices.Contains(d.damaged, id) }) {
		d.inVain = 0
	} else if d.inVain++; d.inVain >= vainFetches {
		p.unbar(d)
	}
}

// awaitsCut reports whether a sibling that names that damage has yet to name all that this keeper must refill.
func (s *Seats) awaitsCut(channel wire.ChannelID, damaged []wire.ID) bool {
	i := fleet.ShardOf(channel)
	return slices.Contains(damaged, wire.ID{}) && !s.whole(i, &s.shards[i])
}
