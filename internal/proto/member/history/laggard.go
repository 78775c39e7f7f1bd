package history

import (
	"cmp"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/store"
)

// A member from now may meet a neighbour whose head its start covers, but does not name. That is old history if the neighbour has
// fallen behind. It is new if a restored folder with a wrong clock has written it, and so may its ancestors be. Only the neighbour
// can tell the two apart, by what it had at the time of the join.

// joinTries is how often the neighbour is asked. One that is behind answers only after busyMeeting.
const joinTries = 3

// joinedAfter is what a neighbour has said about that.
type joinedAfter struct {
	// answered is true once its answer has come, or has failed too often. Had holds the last IDs that it had at the join, ascending.
	answered bool
	failures int
	had      []wire.ID
	// doubted holds the heads that wait for the answer.
	doubted []doubtedHead
}

// doubtedHead is such a head, with the cites of it that the member lacks.
type doubtedHead struct {
	id    wire.ID
	cites []wire.ID
}

func (j *joinedAfter) hadAtJoin(id wire.ID) bool {
	return contains(j.had, id) || len(j.had) >= RecentIDs && id.Height < j.had[0].Height
}

// MayPrecedeJoin reports whether such a head is to be dropped for now. It is fetched again once the neighbour has answered. Those
// of its cites that the neighbour had at the join then count as history from before the start.
func (h *History) MayPrecedeJoin(now mono.Time, from *mesh.Peer, head wire.ID, cites []wire.ID) bool {
	if len(cites) == 0 || undated(from) {
		return false
	}
	j := &h.neighbours.At(from).joinedAfter
	if j.answered && !slices.ContainsFunc(cites, j.hadAtJoin) {
		return false
	}
	known := slices.ContainsFunc(j.doubted, func(d doubtedHead) bool { return d.id == head })
	if !known && len(j.doubted) < frame.MaxSummaryHeads {
		j.doubted = append(j.doubted, doubtedHead{head, cites})
	}
	h.settleDoubted(now)
	return true
}

// settleDoubted decides the heads of the neighbours that have answered, and asks the next one.
func (h *History) settleDoubted(now mono.Time) {
	for _, p := range h.member.Peers() {
		switch j := &h.neighbours.At(p).joinedAfter; {
		case len(j.doubted) == 0:
		case j.answered:
			for _, d := range j.doubted {
				if old := slices.DeleteFunc(d.cites, func(id wire.ID) bool { return !j.hadAtJoin(id) }); len(old) > 0 {
					h.SkipMarkers = append(h.SkipMarkers, store.SkipMarker{Before: old})
				}
				h.Offers = append(h.Offers, Offer{p, d.id})
			}
			j.doubted = nil
		case h.download == nil:
			h.downloadAsOfJoin(now, p)
		}
	}
}

// downloadAsOfJoin asks a neighbour for the cut of what it had when this member joined.
func (h *History) downloadAsOfJoin(now mono.Time, source *mesh.Peer) {
	if h.download = NewDownload(now, h.out, source, frame.CutAtMeeting); !undated(source) {
		sinceMeeting := now.Sub(cmp.Or(h.neighbours.At(source).heardAt, now))
		h.download.asOf = frame.EditionAsOf(max(0, h.member.SinceJoining()-sinceMeeting))
	}
}

// takeHadAtJoin takes the end of that download. Past is nil if it failed.
func (h *History) takeHadAtJoin(from *mesh.Peer, past *Past) {
	switch j := &h.neighbours.At(from).joinedAfter; {
	case len(j.doubted) == 0:
	case past != nil:
		j.answered, j.had = true, past.Recent
	default:
		j.failures++
		j.answered = j.failures >= joinTries
	}
}
