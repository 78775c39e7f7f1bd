package history

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/store"
)

// A member that joins from now borrows one neighbour's cut of what that had at the time of the join. A message's height
// says how far its author had come, not when it was written. So only its author's height in the cut can tell
// history from what is written later by one who is behind.

const (
	// The cut may reach no higher than most of startVoters neighbours say the channel has come, so that one
	// liar cannot have new messages marked late. Fewer do once startPoll has passed.
	startVoters = 3
	startPoll   = 500 * time.Millisecond
	// startRetry is how soon the start is chosen again if it could not be stored.
	startRetry = time.Second
	// busyMeeting is how long a member that is itself behind leaves a newcomer to find a better source.
	busyMeeting = 6 * time.Second
	// promptMeeting is how soon after the join RecentIDs still reach back to it, for a neighbour that cannot look back itself.
	promptMeeting = 1500 * time.Millisecond
	// RecentIDs is how many of the last IDs travel with a cut: about two seconds of the busiest channel.
	RecentIDs = 512
	// MaxSideHeads is how many heads of the skipped history travel with it. They must leave room in an answer's page.
	MaxSideHeads = 16
)

type start struct {
	// startAt is when the start is next looked for, and chosenAt when one was last chosen, or zero.
	startAt, chosenAt mono.Time
	// failures counts the downloads that failed, and blanks those whose source vouched for nothing.
	failures, blanks int
	// ceiling is the greatest height that the start may cover.
	ceiling uint64
}

// ChooseStart fetches the cut for a member that joins from now, once its neighbours have said how far they are.
// It asks the oldest link first.
func (h *History) ChooseStart(now mono.Time) {
	if !h.member.ChoosingStart() || h.download != nil || h.justChose(now) {
		return
	}
	tops, empty := h.member.Tops()
	peers := h.member.Peers()
	if empty { // a neighbour with no message may still have a start to pass on
		tops = h.floors()
		empty = len(tops) == 0
	}
	switch {
	case empty:
		h.startFrom(now, &Past{})
	case len(tops) == 0:
	case len(tops) < startVoters && now.Sub(h.neighbours.At(peers[0]).metAt) < startPoll:
		h.startAt = h.neighbours.At(peers[0]).metAt.Add(startPoll)
	default:
		// Of two, the higher is believed: the other is more likely a newcomer than this one a liar.
		h.ceiling = min(tops[len(tops)/2], wire.MaxHeight/4)
		h.fetchStart(now, peers)
	}
}

// justChose reports whether a start is probably on its way to the disk.
func (h *History) justChose(now mono.Time) bool {
	return h.chosenAt != 0 && now.Sub(h.chosenAt) < startRetry
}

// blank reports whether the source of a newcomer's cut vouches for no history.
func (p Past) blank() bool { return len(p.Recent) == 0 && p.Cut.Top() == 0 }

func undated(p *mesh.Peer) bool { return !p.Dialect().Has(link.DatedCuts) }

// doubtedFrom is the floor of a source that cannot look back. Nothing lower could be fetched from it.
func (h *History) doubtedFrom(source *mesh.Peer) uint64 {
	if undated(source) {
		return h.neighbours.At(source).floor
	}
	return wire.MaxHeight
}

// AmongMembersSince returns when the oldest link to one that is no keeper came up, or Never.
func (h *History) AmongMembersSince() mono.Time {
	since := mono.Never
	for _, p := range h.member.Peers() {
		if !h.member.IsKeeper(p) {
			since = min(since, h.neighbours.At(p).metAt)
		}
	}
	return since
}

// fetchStart asks a neighbour for its cut. If none can say what it had at the join, the member skips nothing.
func (h *History) fetchStart(now mono.Time, peers []*mesh.Peer) {
	if h.member.SinceJoining() > promptMeeting {
		peers = slices.DeleteFunc(slices.Clone(peers), undated)
	}
	if h.blanks >= min(len(peers), startVoters) {
		h.startFrom(now, &Past{})
		return
	}
	h.downloadAsOfJoin(now, peers[(h.failures+h.blanks)%len(peers)])
}

// floors returns the greatest heights under the neighbours' floors, ascending, if any has one.
func (h *History) floors() (tops []uint64) {
	for _, p := range h.member.Peers() {
		tops = append(tops, max(h.neighbours.At(p).floor, 1)-1)
	}
	if slices.Sort(tops); len(tops) == 0 || tops[len(tops)-1] == 0 {
		return nil
	}
	return tops
}

// fetchedStart takes the end of the download. Past is nil if it failed. Its recent IDs from the height doubtedFrom on may follow the join.
func (h *History) fetchedStart(now mono.Time, past *Past, doubtedFrom uint64) {
	switch {
	case past == nil:
		h.failures, h.startAt, h.StartFailed = h.failures+1, now, true
	case past.blank():
		h.blanks, h.startAt = h.blanks+1, now
	default:
		for _, id := range past.Recent {
			if id.Height >= doubtedFrom {
				h.ceiling = min(h.ceiling, id.Height-1)
			}
		}
		h.startFrom(now, past)
	}
}

func (h *History) startFrom(now mono.Time, past *Past) {
	recent := slices.DeleteFunc(past.Recent, func(id wire.ID) bool { return id.Height > h.ceiling })
	w := store.SkipMarker{Cut: past.Cut.Capped(h.ceiling), Before: recent[max(0, len(recent)-2*RecentIDs):]}
	top := w.Cut.Top()
	for _, id := range w.Before {
		top = max(top, id.Height)
	}
	w.Floor, w.SkipUnder, w.Start, w.LateUnder = top+1, top+1, top+1, min(top+1, past.LateUnder)
	h.SkipMarkers, h.SideHeads = append(h.SkipMarkers, w), slices.DeleteFunc(past.Heads, func(id wire.ID) bool { return id.Height > top })
	h.chosenAt, h.startAt = now, now.Add(startRetry)
}

// StartFromKeepers chooses the start from the cuts of two keepers, whose logs have both reached a height. It takes the first
// cut that vouches for something. If neither does, the member skips nothing. It does nothing if a neighbour has been quicker.
func (h *History) StartFromKeepers(now mono.Time, cuts [][]byte, reached uint64) {
	if !h.member.ChoosingStart() || h.justChose(now) {
		return
	}
	if h.download != nil && h.download.kind == frame.CutAtMeeting {
		h.download = nil
	}
	h.ceiling = min(reached, wire.MaxHeight/4)
	for _, data := range cuts {
		past, err := parsePast(data)
		if err == nil && !past.blank() {
			h.startFrom(now, &past)
			return
		}
	}
	h.startFrom(now, &Past{})
}

// CutAsOf returns a keeper's encoded cut for a newcomer that joined so long ago. It returns nil if the log cannot be read, or if
// the keeper has only just built another cut.
func (h *History) CutAsOf(now mono.Time, ago time.Duration) []byte {
	ask := frame.AskCut{Kind: frame.CutAtMeeting}
	end, known, err := h.member.EndAsOf(ago, h.member.End())
	upTo := end.Index + 1
	if !known {
		upTo = 0
	}
	if err != nil || h.stockCut(now, ask, end, known, upTo) != nil {
		return nil
	}
	return h.cutCache.Whole(now, ask, upTo)
}

// serveCut answers a request for a page. A newcomer is owed all that came after it joined or linked, so its cut ends there.
func (h *History) serveCut(now mono.Time, to *mesh.Peer, ask frame.AskCut) {
	met, upTo := h.neighbours.At(to), h.member.Forgotten()
	end, known := met.end, true
	var err error
	if ask.Kind == frame.CutAtMeeting {
		if h.member.Behind() && now.Sub(met.metAt) < busyMeeting {
			return
		}
		if ago, dated := ask.AsOf(); dated {
			ask.Edition = 0
			end, known, err = h.member.EndAsOf(ago+now.Sub(met.metAt), end)
		}
		if upTo = end.Index + 1; !known {
			upTo = 0
		}
	}
	if err == nil {
		err = h.stockCut(now, ask, end, known, upTo)
	}
	if err == nil { // otherwise the asker turns to another neighbour
		h.cutCache.Serve(now, h.out, to, ask, upTo)
	}
}

// stockCut builds the cut up to a position, unless the cut cache has one that fits. Unless known is true, the cut is blank.
func (h *History) stockCut(now mono.Time, ask frame.AskCut, end store.Position, known bool, upTo uint64) (err error) {
	if !h.cutCache.Lacks(now, ask, upTo) {
		return nil
	}
	var past Past
	if known {
		past, err = h.member.Past(ask.Kind, end)
	}
	if err == nil {
		h.cutCache.Stock(now, ask.Kind, upTo, past)
	}
	return err
}
