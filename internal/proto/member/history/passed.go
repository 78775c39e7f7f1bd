package history

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/store/past"
)

// A message that the app has given up may turn up at a neighbour. That names only its heads, and what follows the
// message may be one already. So the member asks: each new neighbour, and all of them ever more rarely after a give-up.
// Once it has got one it tells the others, who may have given up the same.

const (
	// firstAsk is the first pause between two such questions to all. It doubles up to rarestSearch. The questions never
	// end while a gap is wanted, since a neighbour that lacks the message may get it from a member that this one cannot reach.
	firstAsk = 2 * time.Second
	// A neighbour gets askBatch questions every askEvery, and each up to askTries times, until it has answered that it lacks the ID.
	askBatch, askEvery, askTries = 16, time.Second, 8
	// maxLacks is how many such answers are remembered: more than a member has gaps to ask for.
	maxLacks = 2 * past.MaxSkipped
)

type asking struct {
	askAt    mono.Time
	askPause time.Duration
	// batchAt is when the next batches go.
	batchAt mono.Time
}

// question is an ID that a neighbour has yet to answer for, after so many tries.
type question struct {
	id    wire.ID
	tries int
	// held is true once the neighbour has said that it holds the ID.
	held bool
	// ofLeaver is true if the neighbour is leaving. The member then takes the ID even if it would not otherwise ask for it.
	ofLeaver bool
}

// asked returns the index of the open question for id, or -1.
func (n *neighbour) asked(id wire.ID) int {
	return slices.IndexFunc(n.questions, func(q question) bool { return q.id == id })
}

// unanswered counts the open questions that have been sent. The others still wait for their batch.
func (n *neighbour) unanswered() (count int) {
	for _, q := range n.questions {
		count += min(q.tries, 1)
	}
	return count
}

// AskAgain has the present neighbours asked for all the wanted gaps, as after a give-up.
func (h *History) AskAgain(now mono.Time) { h.beginAsking(now) }

func (h *History) beginAsking(now mono.Time) { h.askAt, h.askPause = now.Add(firstAsk), firstAsk }

func (h *History) askAll(now mono.Time) {
	h.askAt, h.askPause = mono.Never, backoff.Next(h.askPause, rarestSearch)
	wanted := h.askForPassed(now, h.member.Peers()...)
	if wanted && len(h.member.Peers()) > 0 {
		h.askAt = now.Add(h.askPause)
	}
}

// askNewNeighbour also resumes the questions to all, which end at a restart and while the member has no neighbour.
func (h *History) askNewNeighbour(now mono.Time, p *mesh.Peer) {
	wanted := h.askForPassed(now, p)
	if wanted && h.askAt == mono.Never {
		h.askPause = cmp.Or(h.askPause, rarestSearch)
		h.askAt = now.Add(h.askPause)
	}
}

// askForPassed reports whether there is anything to ask for. A neighbour that still has questions to answer gets no more.
func (h *History) askForPassed(now mono.Time, peers ...*mesh.Peer) bool {
	ids := h.member.Passed()
	if len(ids) > askBatch {
		// A short wake gets through only the first few batches. In a fixed order, gaps that nobody can fill would hide the
		// rest for ever. The clock is the seed, so that the order differs after a restart too.
		random := rand.New(rand.NewPCG(uint64(h.member.Wall().UnixNano()), 0))
		random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	}
	for _, p := range peers {
		if n := h.neighbours.At(p); len(n.questions) == 0 {
			for _, id := range ids {
				n.questions, h.batchAt = append(n.questions, question{id: id}), now
			}
		}
	}
	return len(ids) > 0
}

// askFillers asks for new gaps at once, but only the neighbours that have held an earlier one.
func (h *History) askFillers(now mono.Time, ids []wire.ID) {
	for _, p := range h.member.Peers() {
		for _, id := range ids {
			if n := h.neighbours.At(p); n.fills && n.asked(id) < 0 && n.unanswered() < 2*askBatch {
				h.searcher.Ask(now, p, id)
				h.expect(now, n, id)
			}
		}
	}
}

// expect opens a question that needs no asking before the next batch.
func (h *History) expect(now mono.Time, n *neighbour, id wire.ID) {
	n.questions, h.batchAt = append(n.questions, question{id: id, tries: 1}), min(h.batchAt, now.Add(askEvery))
}

// tellFilled gives the other neighbours the answer that they would now get for id. One that does not want it ignores that.
func (h *History) tellFilled(now mono.Time, source *mesh.Peer, id wire.ID) {
	for _, p := range h.member.Peers() {
		if p != source {
			h.searcher.tell(now, p, &search{id: id, held: true}, true)
		}
	}
}

// askBatches asks each neighbour its next questions, which then go to the back.
func (h *History) askBatches(now mono.Time) {
	h.batchAt = mono.Never
	for _, p := range h.member.Peers() {
		n := h.neighbours.At(p)
		for range min(len(n.questions), askBatch) {
			q := n.questions[0]
			n.questions = n.questions[1:]
			switch came := h.member.Serves(q.id); {
			case came && q.held:
				h.tellFilled(now, p, q.id)
			case !came && q.tries < askTries:
				h.searcher.Ask(now, p, q.id)
				q.tries++
				n.questions = append(n.questions, q)
			}
		}
		if len(n.questions) > 0 {
			h.batchAt = now.Add(askEvery)
		}
	}
}

// takeAnswer leaves a question open if the neighbour holds the ID, since the fetch may fail.
func (h *History) takeAnswer(now mono.Time, from *mesh.Peer, said frame.Search) {
	n := h.neighbours.At(from)
	switch at := n.asked(said.ID); {
	case !said.Reply:
	case said.Claim != nil && said.Claim.Hops == 0 && (h.member.Seeks(said.ID) || at >= 0 && n.questions[at].ofLeaver):
		if at < 0 {
			at = len(n.questions)
			h.expect(now, n, said.ID)
		}
		n.fills, n.questions[at].held, h.Offers = true, true, append(h.Offers, Offer{from, said.ID})
	case at >= 0:
		n.questions = slices.Delete(n.questions, at, at+1)
		if n.lacks == nil || len(n.lacks) >= maxLacks { // forgotten answers are asked for again
			n.lacks = map[wire.ID]bool{}
		}
		n.lacks[said.ID] = true
	}
}

// NoteLeaver forgets which gaps a neighbour has said that it lacks, since it is about to delete its copy. It may have got
// them after it answered, for example as the successor of an earlier leaver.
func (h *History) NoteLeaver(leaver *mesh.Peer) { h.neighbours.At(leaver).lacks = nil }

// LeaverMayHold reports whether a leaver has yet to say that it lacks one of those gaps. It is asked for each of them.
func (h *History) LeaverMayHold(now mono.Time, leaver *mesh.Peer, ids []wire.ID) bool {
	n := h.neighbours.At(leaver)
	open := make(map[wire.ID]bool, len(n.questions))
	for _, q := range n.questions {
		open[q.id] = true
	}
	unsure := slices.DeleteFunc(slices.Clone(ids), func(id wire.ID) bool { return n.lacks[id] })
	for _, id := range unsure {
		if !open[id] {
			n.questions, h.batchAt = append(n.questions, question{id: id, ofLeaver: true}), now
		}
	}
	return len(unsure) > 0
}

// MayGet reports whether a neighbour has yet to say that it lacks one of those gaps. That neighbour is asked.
func (h *History) MayGet(now mono.Time, ids []wire.ID) bool {
	unsure := slices.DeleteFunc(slices.Clone(h.member.Peers()), func(p *mesh.Peer) bool {
		return !slices.ContainsFunc(ids, func(id wire.ID) bool { return !h.neighbours.At(p).lacks[id] })
	})
	return len(unsure) > 0 && h.askForPassed(now, unsure...)
}
