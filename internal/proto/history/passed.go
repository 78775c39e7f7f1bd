package history

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
)

// A message that the app has given up may turn up at a neighbour. That names only its heads, and what follows the
// message may be one already. So the member asks: each new neighbour, and all of them ever more rarely after a give-up.

// firstAsk is the first pause between two such questions to all. They end when it has doubled to rarestSearch.
const firstAsk = 2 * time.Second

type asking struct {
	askAt    mono.Time
	askPause time.Duration
}

func (h *History) beginAsking(now mono.Time) { h.askAt, h.askPause = now.Add(firstAsk), firstAsk }

func (h *History) askAll(now mono.Time) {
	h.askAt, h.askPause = mono.Never, 2*h.askPause
	if h.askForPassed(now, h.member.Peers()...) && h.askPause < rarestSearch {
		h.askAt = now.Add(h.askPause)
	}
}

// askForPassed reports whether there is anything to ask for.
func (h *History) askForPassed(now mono.Time, peers ...*mesh.Peer) bool {
	ids := h.member.Passed()
	for _, p := range peers {
		for _, id := range ids {
			h.searcher.Ask(now, p, id)
		}
	}
	return len(ids) > 0
}

func (h *History) takeAnswer(from *mesh.Peer, said frame.Search) {
	if said.Reply && said.Claim != nil && said.Claim.Hops == 0 && slices.Contains(h.member.Passed(), said.ID) {
		h.Offers = append(h.Offers, Offer{from, said.ID})
	}
}
