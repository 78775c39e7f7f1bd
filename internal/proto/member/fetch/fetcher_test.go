package fetch_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/fetch"
	"kestrel.example/skein/internal/proto/shared/pace"
)

func TestLiveGapTakesOneRoundTripAndThenCostsNothing(t *testing.T) {
	b := chain(1, 3000)[0]
	m := newMember(t, 1, bundleStoreOf(b))
	m.need(b.ID)
	m.expect(m.until(time.Second, b) == roundTrip && m.Requests == 1, "one request brought it")
	m.expect(m.has[b.ID].Asked && !m.has[b.ID].History && m.Deadline() == mono.Never, "it is live, and nothing is left to do")
}

func TestOnlyTheShortStripesAreAskedForAndNotOfTheCrew(t *testing.T) {
	b := chain(1, 7000)[0] // of eight pieces
	m := newMember(t, 1, bundleStoreOf(b), bundleStoreOf(b))
	parent, carrier := m.neighbours[0], m.neighbours[1]
	carrier.spent = true
	m.stripes(parent, b, 0, 3)
	m.stripes(carrier, b, 3, 4)
	m.until(time.Second, b)
	m.expect(parent.pieces == 4 && carrier.pieces == 0 && m.has[b.ID].Striped, "the parent sent 4 stripes: %d, %d", parent.pieces, carrier.pieces)
}

func TestWaitForStripesGrowsUntilFewRequestsAreNeedless(t *testing.T) {
	m := newMember(t, 1, bundleStoreOf())
	var early uint64
	for i, b := range chain(300, 3600) {
		m.stripes(m.neighbours[0], b, 0, piece.Needed-1)
		m.run(2 * roundTrip)
		m.stripes(m.neighbours[0], b, piece.Needed-1, piece.Needed)
		if i == 100 {
			early = m.Requests
		}
	}
	m.expect(early > 0 && m.Requests-early < 20, "under a tenth of the later bundles were asked for: %d", m.Requests-early)
}

func TestAnswerThatOvertakesQueuedStripesCountsAsNeedless(t *testing.T) {
	bundles := chain(100, 3600)
	m := newMember(t, 1, bundleStoreOf(bundles...))
	for _, b := range bundles {
		m.stripes(m.neighbours[0], b, 0, piece.Needed-1)
		m.run(2 * roundTrip)
		m.stripes(m.neighbours[0], b, piece.Needed-1, piece.Needed)
	}
	m.expect(m.Requests < 20, "few bundles were asked for: %d", m.Requests)
}

func TestFalsePieceCostsOneFetchAndIsNeverPassedOn(t *testing.T) {
	b := chain(1, 3600)[0]
	m := newMember(t, 1, bundleStoreOf(), bundleStoreOf(b))
	m.needs[b.ID] = true
	forged := frame.Cut(&m.cutter, b, true, 0)
	forged.Data = bytes.Repeat([]byte{1}, len(forged.Data))
	for m.has[b.ID].Bundle == nil && m.Requests < 20 {
		m.Piece(m.now, m.peers[0], forged)
		m.stripes(m.neighbours[1], b, 1, piece.Needed)
		m.run(roundTrip / 2)
	}
	m.expect(m.Rejected == 1 && bytes.Equal(m.has[b.ID].Bundle.Raw, b.Raw), "the true bundle came after one rejection: %d", m.Rejected)
}

func TestMessageIsLeftToItsBundleAndFetchedAloneInTheEnd(t *testing.T) {
	message := chain(1, 10)[0]
	packed := wire.NewPacked(wire.ChannelID{}, author, nil, []*wire.Message{&message.Messages[0]})
	m := newMember(t, 1, bundleStoreOf(message, packed))
	m.neighbours[0].inside[message.ID] = packed.ID
	m.need(message.ID)
	m.until(time.Second, packed)
	m.expect(len(m.has) == 1, "the bundle came first")
	m.until(10*time.Second, message) // the bundle is never delivered here
}

func TestUnansweredGapBacksOffUntilAHolderShows(t *testing.T) {
	b := chain(1, 10)[0]
	m := newMember(t, 1, bundleStoreOf(), bundleStoreOf())
	m.need(b.ID)
	m.run(10 * time.Minute)
	m.expect(m.Requests < 60, "it backed off: %d requests", m.Requests)
	m.neighbours[1].bundles[b.ID] = b
	m.Offered(m.now, m.peers[1], b.ID, frame.FarHop)
	m.until(time.Second, b)
}

func TestHintThatNobodyServesIsDroppedAndCannotCrowdOutOthers(t *testing.T) {
	b := chain(1, 10)[0]
	m := newMember(t, 1, bundleStoreOf(), bundleStoreOf(b))
	for i := range 10_000 {
		m.Offered(m.now, m.peers[0], wire.ID{Height: 1, Hash: [wire.HashSize]byte{byte(i), byte(i >> 8), 1}}, frame.FarHop)
	}
	m.Offered(m.now, m.peers[1], b.ID, frame.FarHop)
	m.until(3*roundTrip, b)
	m.run(2 * time.Minute)
	m.expect(m.OverQuota > 9000 && m.Requests < 3000 && m.Deadline() == mono.Never, "the hints were bounded, and let go: %d requests", m.Requests)
}

func TestRetriesDrawOnABudgetAndThenJoinTheQueue(t *testing.T) {
	bundles := chain(200, 10)
	m := newMember(t, 1, bundleStoreOf(), bundleStoreOf(), bundleStoreOf(), bundleStoreOf())
	for i, b := range bundles {
		m.neighbours[i%4].mute, m.needs[b.ID] = true, true
		m.Offered(m.now, m.peers[i%4], b.ID, frame.FarHop)
	}
	m.run(2 * time.Second)
	before := m.Requests
	m.run(2 * time.Second)
	m.expect(m.Requests-before < 100, "200 wants that go unanswered cause few requests: %d in 2 s", m.Requests-before)
}

func TestCatchUpGoesLowestFirstFromAllAndSendsEachPieceOnce(t *testing.T) {
	bundles := chain(1000, 2500)
	m := newMember(t, 1, bundleStoreOf(bundles...), bundleStoreOf(bundles...), bundleStoreOf(bundles...))
	m.catchUp(bundles)
	m.until(2*time.Second, bundles...)
	pieces := 0
	for _, n := range m.neighbours {
		pieces += n.pieces
		m.expect(n.pieces > 500 && slices.IsSortedFunc(n.wants, func(a, b frame.Want) int { return a.ID.Compare(b.ID) }), "each sent a share, in order: %d", n.pieces)
	}
	m.expect(pieces == 3*len(bundles) && m.Behind() == 0, "nothing came twice: %d pieces", pieces)
}

func TestWindowFillsASlowLineAndKeepsItsQueueShortUnderLoss(t *testing.T) {
	for seed := range uint64(5) {
		bundles := chain(1000, 2500)
		m := newMember(t, seed, bundleStoreOf(bundles...))
		n := m.neighbours[0]
		m.loss, n.rate = 0.15, 250_000
		m.catchUp(bundles)
		m.until(time.Minute, bundles[:200]...)
		n.longest = 0
		took, least := m.until(time.Minute, bundles...), time.Duration(800*2750/0.85/n.rate*float64(time.Second))
		m.expect(took < least*5/4 && n.longest < 2*roundTrip, "seed %d took near %v, with a short queue: %v, %v", seed, least, took, n.longest)
	}
}

func TestNeighbourThatLacksABranchOrFallsSilentHoldsNothingUp(t *testing.T) {
	bundles := chain(500, 100)
	m := newMember(t, 1, bundleStoreOf(bundles...), bundleStoreOf(), bundleStoreOf(bundles...))
	m.neighbours[2].mute = true
	m.catchUp(bundles)
	m.until(2*time.Second, bundles...)
	m.expect(len(m.neighbours[1].wants) < 50 && len(m.neighbours[2].wants) < 50, "they were seldom asked: %d, %d", len(m.neighbours[1].wants), len(m.neighbours[2].wants))
}

func TestBusyServerIsLeftAloneForAWhile(t *testing.T) {
	bundles := chain(50, 100)
	m := newMember(t, 1, bundleStoreOf(bundles...))
	m.neighbours[0].out.Waits[pace.History] = 2 * time.Second
	m.catchUp(bundles)
	m.run(time.Second)
	m.expect(m.Requests <= 10 && m.neighbours[0].pieces == 0, "it declined, and was not asked again: %d requests", m.Requests)
	m.until(10*time.Second, bundles[0]) // the asker's patience follows the wait that it was told of
}

func TestOneRefusalDoesNotSlowTheRetries(t *testing.T) {
	bundles := chain(2, 100)
	m := newMember(t, 1, bundleStoreOf(bundles...))
	n := m.neighbours[0]
	n.out.Waits[pace.History] = 2 * time.Second
	m.catchUp(bundles)
	m.run(roundTrip)
	n.out.Waits[pace.History], n.mute = 0, true
	m.run(time.Second + roundTrip) // it rests, and its next request is lost
	n.mute = false
	m.until(time.Second, bundles[0])
}

func TestManyLinksAreNotAllAskedAtOnce(t *testing.T) {
	bundles := chain(2000, 800)
	m := newMember(t, 1, slices.Repeat([]*bundleStore{bundleStoreOf(bundles...)}, 60)...)
	m.catchUp(bundles)
	m.run(roundTrip / 2)
	m.expect(m.Requests <= 100, "the first requests are few: %d", m.Requests)
	m.until(time.Second, bundles...)
	m.expect(!slices.ContainsFunc(m.neighbours, func(n *neighbour) bool { return n.pieces > 200 }), "more links joined in")
}

func TestNothingAboveTheCeilingIsAskedFor(t *testing.T) {
	bundles := chain(100, 100)
	m := newMember(t, 1, bundleStoreOf(bundles...))
	m.ceiling = 30
	m.catchUp(bundles)
	m.run(5 * time.Second)
	m.expect(len(m.has) == 30, "it stopped at the ceiling: %d", len(m.has))
	m.ceiling = 100
	m.Claimed(m.now, m.peers[0], 0, idsOf(bundles[99:])) // any input has the queue looked at
	m.until(5*roundTrip, bundles...)
}

func TestHistoryIsOfferedToThoseWhoMayLackItAndFetchedFromWhoOffers(t *testing.T) {
	bundles := chain(40, 100)
	m := newMember(t, 1, bundleStoreOf(bundles...), bundleStoreOf(), bundleStoreOf())
	m.Claimed(m.now, m.peers[2], 0, []wire.ID{{Height: 1000}})
	m.Offer(m.now, m.peers[0], frame.Offer{IDs: idsOf(bundles)})
	m.until(time.Second, bundles...)
	m.run(roundTrip * 2)
	m.expect(slices.Equal(m.neighbours[1].offered, idsOf(bundles)), "the one that is behind was told")
	m.expect(len(m.neighbours[0].offered)+len(m.neighbours[2].offered) == 0, "those that have it were not")
	m.expect(m.neighbours[2].pieces == 0 && m.has[bundles[0].ID].History, "it came from the one that offered it")
}

func TestMembersThatCatchUpTogetherAskTheirSourceForDifferentBundles(t *testing.T) {
	bundles, firsts := chain(500, 800), map[wire.ID]bool{}
	for seed := range uint64(10) {
		m := newMember(t, seed, bundleStoreOf(bundles...), bundleStoreOf(bundles[0]))
		m.Offer(m.now, m.peers[1], frame.Offer{IDs: idsOf(bundles[:1])})
		m.Claimed(m.now, m.peers[0], 0, idsOf(bundles[499:]))
		m.Listed(m.now, m.peers[0], idsOf(bundles))
		m.until(2*time.Second, bundles...)
		for _, want := range m.neighbours[0].wants[:8] {
			firsts[want.ID] = true
		}
	}
	if len(firsts) < 40 {
		t.Errorf("80 first requests were for %d bundles", len(firsts))
	}
}

func TestCiteOfAFetchedBundleIsALead(t *testing.T) {
	bundles := chain(2, 10)
	m := newMember(t, 1, bundleStoreOf(bundles...))
	m.need(bundles[1].ID)
	m.until(time.Second, bundles[1])
	m.needs[bundles[0].ID] = true
	m.Need(m.now, bundles[0].ID, 0, new(m.has[bundles[1].ID]))
	m.expect(slices.Equal(m.Leads, []fetch.Lead{{Peer: m.peers[0], ID: bundles[0].ID, Deep: true}}), "its server is to be compared with")
	m.expect(m.until(time.Second, bundles[0]) == roundTrip, "the walk goes on meanwhile")
}

func TestPublisherIsComparedWithInPlaceOfTheServer(t *testing.T) {
	bundles := chain(2, 10)
	m := newMember(t, 1, bundleStoreOf(bundles...), bundleStoreOf(bundles...))
	m.peers[1].Key = bundles[1].Publisher
	m.Need(m.now, bundles[0].ID, 0, &fetch.Arrival{Bundle: bundles[1], From: m.peers[0], Asked: true})
	m.expect(len(m.Leads) == 1 && m.Leads[0].Peer == m.peers[1], "the publisher is to be compared with")
}

func TestBundleOfABusyChannelTakesOneRoundTrip(t *testing.T) {
	bundles := chain(2, 8000)
	m := newMember(t, 1, bundleStoreOf(bundles...))
	m.catchUp(bundles)
	m.until(roundTrip+roundTrip/10, bundles[0])
}

func TestLargeBundleDoesNotCrawlAfterOneAnswerWasCutShort(t *testing.T) {
	bundles := chain(2, 40_000)
	m := newMember(t, 1, bundleStoreOf(bundles...))
	n := m.neighbours[0]
	m.needs[bundles[0].ID] = true
	n.busyFor = 3 * roundTrip / 2 // others' queue keeps the window at its least
	n.cutTo = 2
	m.catchUp(bundles)
	m.run(5 * roundTrip)
	n.cutTo = 0
	m.until(8*(roundTrip+n.busyFor), bundles[0])
}

func TestAnyMixOfLossSilenceAndDeparturesEndsWithEverything(t *testing.T) {
	bundles := slices.Concat(chain(60, 100), chain(20, 5000), chain(2, wire.MaxPayload))
	for seed := range uint64(100) {
		m := newMember(t, seed, bundleStoreOf(bundles...), bundleStoreOf(bundles[:40]...), bundleStoreOf(bundles...), bundleStoreOf(bundles...))
		m.loss, m.neighbours[2].mute = 0.4*m.rng.Float64(), seed%2 == 0
		for _, i := range m.rng.Perm(len(bundles)) {
			b, n := bundles[i], m.neighbours[m.rng.IntN(4)]
			switch m.needs[b.ID] = true; m.rng.IntN(4) {
			case 0:
				m.need(b.ID)
			case 1:
				m.Listed(m.now, n.Peer, []wire.ID{b.ID})
			case 2:
				m.Offered(m.now, n.Peer, b.ID, 1)
			default:
				m.stripes(n, b, 0, 1+m.rng.IntN(piece.Shape{Size: len(b.Raw), Striped: true}.K()))
			}
			m.run(time.Duration(m.rng.IntN(10)) * time.Millisecond)
		}
		m.events, m.peers = nil, m.peers[:3]
		m.Down(m.now, m.neighbours[3].Peer)
		for range 180 { // summaries go on while two logs differ
			m.Claimed(m.now, m.peers[0], 0, []wire.ID{{Height: 61}})
			m.run(time.Second)
		}
		m.until(0, bundles...)
		m.run(time.Minute)
		m.expect(len(m.order) == len(bundles) && m.Behind() == 0 && m.Deadline() == mono.Never, "seed %d brought each once, and came to rest", seed)
	}
}

func TestOnlySourceIsAskedAgainAfterAnOutage(t *testing.T) {
	bundles := chain(30, 100)
	m := newMember(t, 1, bundleStoreOf(bundles...))
	var ids []wire.ID
	for _, b := range bundles {
		ids = append(ids, b.ID)
	}
	m.neighbours[0].mute = true
	m.Listed(m.now, m.peers[0], ids)
	m.run(time.Minute)
	m.neighbours[0].mute = false
	m.Listed(m.now, m.peers[0], ids)
	m.until(10*time.Second, bundles...)
}

func TestWhatParkedBundlesWaitForIsFetchedAboveTheCeiling(t *testing.T) {
	bundles := chain(100, 100)
	m := newMember(t, 1, bundleStoreOf(bundles...))
	m.ceiling = 30
	m.catchUp(bundles)
	m.need(bundles[60].ID)
	m.until(2*time.Second, bundles[60])
}

func TestMessageInsideAParkedBundleIsNotFetchedOnAHint(t *testing.T) {
	b := chain(1, 100)[0]
	m := newMember(t, 1, bundleStoreOf(b))
	m.enclosed = map[wire.ID]bool{b.ID: true}
	m.Offered(m.now, m.peers[0], b.ID, frame.FarHop)
	m.Claimed(m.now, m.peers[0], 0, []wire.ID{b.ID})
	m.run(5 * time.Second)
	m.expect(m.Requests == 0, "it is left to its bundle")
	m.need(b.ID)
	m.until(time.Second, b)
}

func TestQueueThatHasGoneDoesNotSlowTheRetries(t *testing.T) {
	bundles := chain(9, 800)
	m := newMember(t, 1, bundleStoreOf(bundles...))
	n := m.neighbours[0]
	n.idleAt, n.rate = m.now.Add(1500*time.Millisecond), 1e9
	for _, b := range bundles {
		m.needs[b.ID] = true
	}
	m.catchUp(bundles[:8])
	m.until(5*time.Second, bundles[:8]...)
	m.run(time.Second)
	n.mute = true
	m.catchUp(bundles)
	m.run(roundTrip)
	n.mute = false
	m.until(4*roundTrip, bundles[8])
}

// The line is so slow that the window falls to its least, and the loss cuts answers short.
func TestEveryRequestAsksForSomething(t *testing.T) {
	bundles := chain(20, 8000)
	for seed := range uint64(5) {
		m := newMember(t, seed, bundleStoreOf(bundles...))
		m.loss, m.neighbours[0].rate = 0.4, 5000
		for _, b := range bundles {
			m.needs[b.ID] = true
		}
		m.catchUp(bundles)
		m.run(time.Minute)
		m.expect(!slices.ContainsFunc(m.neighbours[0].wants, func(w frame.Want) bool { return w.Most == 0 }), "seed %d asked for a piece each time", seed)
	}
}

func TestBranchFarUnderAFlowingStreamIsFetchedAsHistory(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		branch := chain(2, 200)
		m := newMember(t, 1, bundleStoreOf(branch...))
		if late {
			m.lateUnder = branch[1].ID.Height + 1
		}
		m.Claimed(m.now, m.peers[0], 0, idsOf(branch[1:]))
		m.until(5*time.Second, branch[1])
		head := m.has[branch[1].ID]
		m.expect(head.History == late, "a summary's head came as history: %v, when late: %v", head.History, late)

		head.History, m.needs[branch[0].ID] = false, true
		m.Need(m.now, branch[0].ID, m.peers[0].Slot, &head)
		m.until(5*time.Second, branch[0])
		m.expect(m.has[branch[0].ID].History == late, "its parent came as history: %v, when late: %v", m.has[branch[0].ID].History, late)
	}
}

func TestGapsThatNobodyHoldsDoNotKeepTheOnlyLinkFromServingTheRest(t *testing.T) {
	bundles := chain(30, 100)
	m := newMember(t, 1, bundleStoreOf(bundles...))
	for i := range byte(20) {
		m.need(wire.ID{Height: 1, Hash: [wire.HashSize]byte{i, 1}})
	}
	m.run(3 * time.Second)
	m.catchUp(bundles)
	m.until(5*roundTrip, bundles...)
}

func TestHeadOfALinkThatWasSilentIsAskedFor(t *testing.T) {
	bundles := chain(31, 100)
	m := newMember(t, 1, bundleStoreOf(bundles...))
	m.neighbours[0].mute = true
	m.catchUp(bundles[:30])
	for m.run(time.Second); m.Behind() > 0; {
		m.run(roundTrip)
	}
	m.neighbours[0].mute = false
	m.Claimed(m.now, m.peers[0], 0, idsOf(bundles[30:]))
	m.until(10*roundTrip, bundles[30])
}

func TestForgeryInALongCatchUpIsRejectedAlone(t *testing.T) {
	bundles := chain(1000, 10)
	raw := slices.Clone(bundles[100].Raw)
	raw[bytes.Index(raw, bundles[100].Messages[0].Signature[:])] ^= 1
	forged, err := wire.Parse(wire.ChannelID{}, raw)
	m := newMember(t, 1, bundleStoreOf(slices.Concat(bundles[:100], bundles[101:], []*wire.Bundle{forged})...))
	m.expect(err == nil, "it parses: %v", err)
	bundles[100] = forged
	m.catchUp(bundles)
	m.until(time.Minute, slices.Delete(bundles, 100, 101)...)
	m.run(time.Minute)
	m.expect(m.has[forged.ID].Bundle == nil && m.Rejected == 1 && m.Behind() == 0, "only the forgery was rejected: %d", m.Rejected)
	m.expect(m.neighbours[0].pieces <= 1001, "nothing was fetched again during its check: %d pieces", m.neighbours[0].pieces)
}

func TestNoArrivalNamesALinkThatWentDuringItsCheck(t *testing.T) {
	bundles := chain(1000, 10)
	m := newMember(t, 1, bundleStoreOf(bundles...), bundleStoreOf(bundles...))
	m.catchUp(bundles)
	m.run(roundTrip)
	gone, before := m.peers[1], len(m.order)
	m.expect(m.neighbours[1].pieces > 0 && before == 0, "its answers wait for their check")
	m.peers, m.neighbours[1].mute = m.peers[:1], true
	m.Down(m.now, gone)
	m.Listed(m.now, m.peers[0], idsOf(bundles))
	m.until(time.Minute, bundles...)
	for _, a := range m.has {
		m.expect(a.From != gone && !slices.Contains(a.Holders, gone), "%v names only links that are up", a.Bundle.ID)
	}
}
