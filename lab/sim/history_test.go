package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/member/history"
	"kestrel.example/skein/internal/proto/shared/pace"
	"kestrel.example/skein/internal/store"
)

// controlAndCase runs a story without its trigger, which passes, and with it.
func controlAndCase(t *testing.T, run func(t *testing.T, trigger bool)) {
	t.Run("control", func(t *testing.T) { run(t, false) })
	t.Run("case", func(t *testing.T) { run(t, true) })
}

// loseOne destroys a question of Alice's, with her phone. The others are left with its follow-up parked.
func loseOne(s *story, alice *person, others []*person) (question, followUp wire.ID) {
	s.Helper()
	s.within(time.Minute, "she publishes alone", func() bool { return !alice.status().Busy })
	lift := s.blackhole(except(s.people, alice)...)
	question, followUp = alice.say("question"), alice.say("follow-up")
	s.within(10*time.Second, "the follow-up is parked", func() bool {
		return every(others, func(p *person) bool { return p.status().Parked > 0 })
	})
	alice.kill()
	s.forget(question, followUp)
	s.wait(inFlight)
	lift()
	s.within(2*searchTime, "the question is missing", func() bool {
		return every(others, func(p *person) bool { return p.missing[question] })
	})
	return question, followUp
}

// Members that keep everything have once called GiveUp. Later an unrelated message is late, since its author is in
// a tunnel for 20 s. In the control nobody has ever called GiveUp.
func TestOneGiveUpIsNoConsentToTheNext(t *testing.T) {
	t.Parallel()
	controlAndCase(t, func(t *testing.T, gaveUp bool) {
		s := newStory(t, setting{})
		people := s.gather(6)
		alice, carol, others := people[0], people[1], people[2:]
		carol.say("see you")
		s.allArrive(10 * time.Second)
		carol.kill()
		for range 20 {
			others[0].say("news")
		}
		s.allArrive(10 * time.Second)
		loseOne(s, alice, others)
		if gaveUp {
			for _, p := range others {
				p.giveUpMissing()
			}
		}
		s.wait(time.Hour)

		s.cut(carol)
		carol.restart()
		lift := s.blackhole(others...)
		first := carol.say("written offline")
		carol.say("and a second")
		parked := others[0].status().Parked
		s.heal()
		s.within(time.Minute, "the second has arrived", func() bool { return others[0].status().Parked > parked })
		s.cut(carol)
		s.wait(inFlight)
		lift()
		s.wait(20 * time.Second)
		s.heal()
		s.wait(10 * time.Minute)
		for _, p := range others {
			s.expect(p.has(first), "phone %d has Carol's message; it was given up unasked: %v", p.index, slices.Contains(p.status().Gaps, first))
		}
	})
}

// Summaries name only delivered heads, and the one neighbour that has the message still waits at the gap.
func TestMemberThatGivesUpGetsWhatItsNeighbourHasParked(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(4)
	alice, bob, carol := people[0], people[1], people[2]
	loseOne(s, alice, people[1:])
	s.cut(carol)
	bob.giveUpMissing()
	s.wait(time.Second)
	said := bob.say("let us go on")
	s.wait(10 * time.Second)
	bob.kill()
	s.heal()
	carol.giveUpMissing()
	carol.hears(15*time.Minute, said)
}

// Two members that keep everything wait for history that all others have trimmed. In the control they have called GiveUp.
func TestMessageOfAMemberThatIsBehindIsDeliveredOrReported(t *testing.T) {
	t.Parallel()
	controlAndCase(t, func(t *testing.T, waiting bool) {
		s := newStory(t, setting{})
		carol, dave := s.pair()
		s.invite.RetainBytes = storageCap
		phones := s.gather(4)
		phones[0].say("hello")
		s.allArrive(10 * time.Second)
		s.cut(carol, dave)
		s.wait(5 * time.Second)
		id := carol.say("written during the split")
		s.within(time.Minute, "it is confirmed", func() bool { return carol.state(id) == engine.StateConfirmed })
		forgetIDs(s, phones[0])
		s.heal()
		s.within(10*time.Minute, "they know what they lack", func() bool { return carol.alarms > 0 && dave.alarms > 0 })
		if !waiting {
			carol.giveUpMissing()
			dave.giveUpMissing()
		}
		s.wait(time.Hour)
		for _, p := range phones {
			linked := slices.ContainsFunc(p.status().Neighbours, func(n engine.Neighbour) bool { return n.Key == carol.node.Key() })
			s.within(time.Minute, "Sync ends", p.sync())
			status := p.status()
			s.expect(p.has(id) || status.Skipped > 0 || len(status.Missing) > 0,
				"phone %d has it or says so (linked to its author: %v, Synced: %v)", p.index, linked, status.Synced)
		}
	})
}

// direct lets a rogue use a part of the protocol.
type direct struct {
	pace.Sender
	r *rogue
}

func (d direct) Send(now mono.Time, to *mesh.Peer, _ pace.Terms, data []byte) {
	d.r.group.Send(now, to, data)
}

// claimTrimmed has a rogue cite an invented ID, say that it has trimmed it, and serve a cut that covers all under it.
func claimTrimmed(r *rogue, height uint64) {
	invented := r.invent(height)
	bait := r.write(8, invented)
	var all cut.Cut
	all.Blind(height + 1)
	var shelf history.CutCache
	shelf.Stock(r.clock, frame.CutForgotten, 0, history.Past{Cut: all})
	turn := 0
	r.act = func() {
		if turn++; turn%5 != 0 {
			return
		}
		r.push(bait, r.tellAll)
		for serial := range uint64(8) { // as its head, too
			r.tellAll((&frame.Summary{Flags: frame.SummaryAnswer, Serial: serial, Top: bait.ID.Height, Heads: []wire.ID{bait.ID}}).Append(nil))
		}
		r.tellAll(frame.Search{Reply: true, Stance: frame.Forgot, ID: invented}.Append(nil))
		for _, p := range r.group.Peers() {
			shelf.Serve(r.clock, direct{r: r}, p, frame.AskCut{Kind: frame.CutForgotten}, 0)
		}
	}
}

// One member's false word, for a minute, in a channel of one server and three phones with a limit.
func TestOneFalseCutDoesNotSplitTheChannelForGood(t *testing.T) {
	t.Parallel()
	controlAndCase(t, func(t *testing.T, lies bool) {
		s := newStory(t, setting{})
		server := s.join()
		s.invite.RetainBytes = 1 << 30
		phones := s.gather(3)
		server.say("before")
		s.allArrive(10 * time.Second)
		r := s.rogue()
		if lies {
			claimTrimmed(r, 1<<35)
		}
		s.wait(time.Minute)
		r.halt()
		for _, p := range s.people {
			p.kill()
			p.restart()
		}
		s.wait(time.Minute)
		down, up := server.say("from the server"), phones[0].say("from a phone")
		s.wait(time.Hour)
		s.expect(phones[0].has(down) && server.has(up), "the phone hears the server (%v), and the server the phone (%v)", phones[0].has(down), server.has(up))
	})
}

// A member that keeps everything joins four others that do, while one member lies for a minute.
func TestOneFalseCutDoesNotDeafenANewcomer(t *testing.T) {
	t.Parallel()
	controlAndCase(t, func(t *testing.T, lies bool) {
		s := newStory(t, setting{})
		people := s.gather(4)
		people[0].say("before")
		r := s.rogue()
		if lies {
			claimTrimmed(r, 1<<35)
		}
		s.wait(time.Second)
		s.invite.Members, s.invite.Invited = []netip.AddrPort{r.socketAddr(), people[0].socketAddr()}, true
		bob := s.join()
		s.wait(time.Minute)
		r.halt()
		bob.hears(time.Hour, people[0].say("after"))
	})
}

// A member cites 256 low IDs that do not exist, and leaves. Later a phone is away for longer than all keep history.
func TestOldMissingIDsDoNotHideANewGap(t *testing.T) {
	t.Parallel()
	controlAndCase(t, func(t *testing.T, cites bool) {
		s := newStory(t, setting{})
		s.invite.RetainBytes = storageCap
		alice, _, away := s.trio()
		alice.say("hello")
		s.allArrive(10 * time.Second)
		r := s.rogue()
		for i := 0; cites && i < 40; i++ {
			var deps []wire.ID
			for range 8 {
				deps = append(deps, r.invent(1))
			}
			b := r.write(8, deps...)
			r.act = func() { r.push(b, r.tellAll) }
			s.wait(200 * time.Millisecond)
		}
		r.halt()
		s.wait(10 * time.Minute)
		s.cut(away)
		last := overrun(s, alice)
		s.heal()
		away.hears(time.Hour, last)
	})
}

// A member that joined from now is sent old messages again. Nobody needs to sign anything.
func TestOldMessagesDoNotHideANewcomersFirst(t *testing.T) {
	t.Parallel()
	controlAndCase(t, func(t *testing.T, replays bool) {
		s := newStory(t, setting{noLoss: true})
		alice := s.newcomer()
		alice.restore(deepHistory())
		bob := s.joinFromNow()
		r := s.rogue()
		s.wait(10 * time.Second)
		old, err := alice.channel.Read(alice.channel.First(), make([]store.Entry, 0, 4200))
		s.expect(err == nil, "Alice has them: %v", err)
		var messages []*wire.Bundle
		for _, e := range old {
			messages = append(messages, e.Message.Alone())
		}
		before := bob.disk.Syncs()
		r.act = func() {
			if replays && len(messages) > 0 && r.rng.IntN(2) == 0 {
				r.push(messages[0], r.tellAll)
				messages = messages[1:]
			}
		}
		s.wait(2 * time.Minute)
		r.halt()
		t.Logf("Bob: skipped %d, syncs %d", bob.status().Skipped, bob.disk.Syncs()-before)

		hasty := s.newcomer()
		s.cut(hasty)
		hasty.restart()
		hello := hasty.say("hello, I am new")
		s.heal()
		alice.hears(5*time.Minute, hello)
		bob.hears(time.Minute, alice.say("welcome"))
		s.expect(bob.has(hello), "Bob has the newcomer's message")
	})
}

// One neighbour answers every search as a member does that has no room to join it.
func TestOneNeighbourCannotKeepASearchFromEnding(t *testing.T) {
	t.Parallel()
	controlAndCase(t, func(t *testing.T, answers bool) {
		s := newStory(t, setting{})
		people := s.gather(4)
		r := s.rogue()
		r.hear = func(frames []byte) {
			for at := range frames {
				if in := wire.NewReader(frames[at:]); answers && frame.Kind(in.Byte()) == frame.KindSearch {
					if f := frame.ReadSearch(&in); in.Err() == nil && !f.Reply {
						r.group.Send(r.clock, r.speaker, frame.Search{ID: f.ID, Reply: true, Flags: frame.SearchCrowded}.Append(nil))
					}
				}
			}
		}
		question, _, lift := strand(s, people[0])
		people[0].kill()
		s.wait(inFlight)
		lift()
		s.within(30*time.Minute, "somebody is told that it is missing", func() bool {
			return slices.ContainsFunc(people[1:], func(p *person) bool { return p.missing[question] })
		})
	})
}
