package fetch_test

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/fetch"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

// swapped returns what m, which is short of a bundle, answers to one that has its first pieces.
func (m *member) swapped(b *wire.Bundle, held int) (answers []frame.Answer) {
	var out pacetest.Sender
	want := frame.Want{Flags: frame.WantStriped, Most: piece.Stripes, Patience: roundTrip, ID: b.ID, Have: piece.Held{1<<held - 1}}
	server := fetch.NewServer(&out, bundleStoreOf(), new(piece.Cutter))
	server.Fetcher, m.Out = m.Fetcher, &out
	server.Want(m.now, m.peers[0], want)
	for _, f := range out.Take() {
		r := wire.NewReader(f.Data[1:])
		answers = append(answers, frame.ReadAnswer(&r))
	}
	return answers
}

func TestNeighboursThatAreAllShortOfABundleRebuildItBetweenThem(t *testing.T) {
	b := chain(1, 5000)[0]
	short := func(first, end int) *member {
		m := newMember(t, 1, bundleStoreOf(), bundleStoreOf(), bundleStoreOf(), bundleStoreOf())
		for _, dead := range m.peers[1:] {
			dead.Doubted = true
		}
		m.stripes(m.neighbours[0], b, first, end)
		return m
	}
	calm := short(2, 5)
	calm.peers[1].Doubted = false
	calm.expect(len(calm.swapped(b, 3)) == 0, "nothing unchecked is passed on unless many have died")

	m := short(0, 3)
	m.run(4 * roundTrip)
	take := func(answers []frame.Answer) {
		for _, answer := range answers {
			m.Answer(m.now, m.peers[0], answer)
		}
	}
	first := short(2, 5).swapped(b, 3)
	m.expect(len(first) == 2, "a neighbour sends only what the asker lacks: %d pieces", len(first))
	take(first)
	second := func(a frame.Answer) bool { return a.Piece.Index >= 3 }
	m.expect(!slices.ContainsFunc(m.swapped(b, 0), second), "what was swapped is not swapped on")
	take(short(8, 10).swapped(b, 5))
	m.expect(len(m.Arrivals) == 1 && m.Arrivals[0].Bundle.ID == b.ID, "the bundle is whole")
}
