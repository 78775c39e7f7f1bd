package history

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

// A message that the app has given up may turn up at a neighbour. That names only its heads, and what follows the
// message may be one already. So the member asks: each new neighbour, and all of them ever more rarely after a give-up.

const (
	// firstAsk is the first pause between two such questions to all. They end when it has doubled to rarestSearch, but for a keeper's.
	firstAsk = 2 * time.Second
	// A neighbour gets askBatch questions every askEvery, and each up to askTries times, until it has answered that it lacks the ID.
	askBatch, askEvery, askTries = 16, time.Second, 8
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
}

func (h *History) beginAsking(now mono.Time) { h.askAt, h.askPause = now.Add(firstAsk), firstAsk }

func (h *History) askAll(now mono.Time) {
	h.askAt, h.askPause = mono.Never, min(2*h.askPause, rarestSearch)
	if h.askForPassed(now, h.member.Peers()...) && (h.askPause < rarestSearch || h.member.Keeps()) {
		h.askAt = now.Add(h.askPause)
	}
}

// askForPassed reports whether there is anything to ask for. A neighbour that still has questions to answer gets no more.
func (h *History) askForPassed(now mono.Time, peers ...*mesh.Peer) bool {
	ids := h.member.Passed()
	for _, p := range peers {
		if n := h.neighbours.At(p); len(n.questions) == 0 {
			for _, id := range ids {
				n.questions, h.batchAt = append(n.questions, question{id: id}), now
			}
		}
	}
	return len(ids) > 0
}

// askBatches asks each neighbour its next questions, which then go to the back.
func (h *History) askBatches(now mono.Time) {
	h.batchAt = mono.Never
	for _, p := range h.member.Peers() {
		n := h.neighbours.At(p)
		for range min(len(n.questions), askBatch) {
			q := n.questions[0]
			if n.questions = n.questions[1:]; q.tries < askTries && !h.member.Serves(q.id) {
				h.searcher.Ask(now, p, q.id)
				n.questions = append(n.questions, question{q.id, q.tries + 1})
			}
		}
		if len(n.questions) > 0 {
			h.batchAt = now.Add(askEvery)
		}
	}
}

// takeAnswer leaves a question open if the neighbour holds the ID, since the fetch may fail.
func (h *History) takeAnswer(from *mesh.Peer, said frame.Search) {
	n := h.neighbours.At(from)
	switch at := slices.IndexFunc(n.questions, func(q question) bool { return q.id == said.ID }); {
	case !said.Reply || at < 0:
	case said.Claim != nil && said.Claim.Hops == 0:
		h.Offers = append(h.Offers, Offer{from, said.ID})
	default:
		n.questions = slices.Delete(n.questions, at, at+1)
	}
}
