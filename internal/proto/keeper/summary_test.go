package keeper_test

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/preview"
)

func (m member) summary() (summary *preview.Reply) {
	w := m.phone.w
	m.Preview(w.now, preview.Request{Span: preview.Summary, Limit: 1}, func(page *preview.Reply, err error) { summary = must(page, err) })
	w.within(10*time.Second, "the summary", func() bool { return summary != nil })
	return summary
}

func (m member) wantSummary(count int, mentions ...wire.ID) {
	t := m.phone.w.t
	t.Helper()
	slices.SortFunc(mentions, wire.ID.Compare)
	if s := m.summary(); s.New != count || !s.Mentions.Complete || !slices.Equal(s.Mentions.IDs, mentions) {
		t.Fatalf("the summary counts %d with the mentions %+v, want %d and %v", s.New, s.Mentions, count, mentions)
	}
}

func (m member) mention(other member) wire.ID {
	return must(m.Submit(m.phone.w.now, "", []byte("look"), []wire.Key{wire.KeyOf(other.phone.key)})).ID
}

// upload has a paused member hand over its messages, up to one.
func (m member) upload(last wire.ID) {
	m.pause(false)
	m.phone.w.within(time.Minute, "the keeping", func() bool { return m.Kept(last) })
	m.pause(true)
	m.phone.w.run(time.Second)
}

func TestASummaryCountsWhatTheLogLacks(t *testing.T) {
	t.Parallel()
	for name, prepare := range hardLogs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTrio(t)
			prepare(c)
			c.bob.wantSummary(0)
			mention := c.ann.mention(c.bob)
			c.ann.say(2)
			c.bob.wantSummary(3, mention)
			c.ann.say(700)
			c.bob.wantSummary(703, mention)
		})
	}
}

func TestASummaryCountsMessagesThatWereWrittenOffline(t *testing.T) {
	t.Parallel()
	for name, getAhead := range map[string]func(c *trio){
		"he has read on": func(c *trio) { c.bob.catchUp() },
		"he has skipped": func(c *trio) { c.bob.skip(); c.bob.catchUp() },
		"he joins from now": func(c *trio) {
			c.run(time.Minute)
			c.bob = fleetClientOf(c.ann, engine.Settings{FromNow: true})
			c.bob.catchUp()
		},
		"he has trimmed it all": func(c *trio) {
			c.bob.catchUp()
			c.bob.Amend(func(s *engine.Settings) { s.RetainAge = time.Second }, func(err error) { must(0, err) })
			c.bob.pause(false)
			c.within(5*time.Minute, "the trimming", func() bool { return c.bob.First() == c.bob.End() })
			c.bob.pause(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTrio(t)
			c.ann.say(300)
			c.cy.catchUp()
			for range 4 {
				c.ann.say(300)
			}
			getAhead(&c)
			c.bob.wantSummary(0)
			first := c.cy.mention(c.bob)
			last := c.cy.write(79)[78]
			c.cy.upload(last)
			c.bob.wantSummary(80, first)
			second := c.ann.mention(c.bob)
			c.ann.say(9)
			c.bob.wantSummary(90, first, second)
			c.ann.say(600)
			c.bob.wantSummary(690, first, second)
		})
	}
}

func TestASummaryListsAMentionThatTheKeepersLoggedLongBeforeTheBacklog(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	c.bob.wantSummary(402, c.mentionEarly())
}

func TestASummaryListsAnEarlyMentionAfterItsKeepersHaveRestarted(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(*node){"with their folders": (*node).start, "without": (*node).wipe} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTrio(t)
			mention := c.mentionEarly()
			for _, k := range c.keepers {
				restart(k)
				c.within(time.Minute, "the restart", k.ready)
			}
			if mentions := c.bob.summary().Mentions; !slices.Equal(mentions.IDs, []wire.ID{mention}) || !mentions.Complete {
				t.Errorf("the mentions are %+v, and must be just %v", mentions, mention)
			}
		})
	}
}

// mentionEarly has Ann and Bob cut off while the keepers log Cy's mention of Bob. Only the last of 401 further messages that he lacks cites it.
func (c trio) mentionEarly() wire.ID {
	c.bob.pause(false)
	c.run(20 * time.Second)
	c.hold = func(p packet) bool {
		c.held = nil
		cutOff := func(addr netip.AddrPort) bool { return addr == c.ann.phone.addr || addr == c.bob.phone.addr }
		return cutOff(p.from) != cutOff(p.to)
	}
	mention := c.cy.mention(c.bob)
	c.cy.upload(mention)
	c.reaches(time.Minute, c.ann.write(700)[699], c.bob)
	c.bob.phone.Sleep(c.now)
	last := c.ann.write(400)[399]
	c.run(time.Second)
	c.hold = nil
	c.within(time.Minute, "the keeping", func() bool { return c.ann.Kept(last) && c.ann.Holds(mention) })
	c.ann.say(1)
	return mention
}

func TestASummaryCountsNoneOfManyHeadsThatTheLogHas(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	var phones []member
	for range 24 {
		phones = append(phones, c.attached(1))
	}
	c.run(time.Second)
	for _, m := range append(phones, c.ann) {
		m.pause(true)
	}
	for i, m := range phones {
		if m.upload(m.send("me")); i == 21 {
			c.bob.catchUp()
		}
	}
	if heads := c.bob.Status().Heads; heads < 20 {
		t.Fatalf("he has only %d heads", heads)
	}
	c.bob.wantSummary(2)
}

func TestASummaryCountsWhatASkipHasSparedForAPreview(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, ids := w.sleeperWithBacklog()
	ann.bulk()
	shown := false
	bob.beginPreview(ids[3], func() { shown = true })
	w.within(time.Second, "the preview", func() bool { return shown })
	bob.skip()
	count, had := bob.summary().New, bob.End().Index
	bob.catchUp()
	if brought := int(bob.End().Index - had); count != brought || !bob.Holds(ids[3]) {
		t.Errorf("the summary counts %d, and the Sync brings %d", count, brought)
	}
}

func TestASummaryWaitsForTheStartOfAMemberFromNow(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	ann.say(80)
	w.run(30 * time.Second)
	bob := w.joinFromNow()
	w.run(30 * time.Second)
	ann.say(3)
	bob = bob.restartWith(w.list)
	bob.phone.Sleep(w.now)
	result := errRunning
	bob.Preview(w.now, preview.Request{Span: preview.Summary, Limit: 1}, func(_ *preview.Reply, err error) { result = err })
	if w.run(time.Second); !errors.Is(result, engine.ErrBusy) {
		t.Fatalf("asleep, he gets %v", result)
	}
	bob.phone.Wake(w.now)
	if count := bob.summary().New; count > 3 {
		t.Errorf("the summary counts %d", count)
	}
}

// Only Cy's second message gets through before his phone dies, and Bob gives the first up.
func TestASummaryListsAMissingMessageThatHasTurnedUp(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	c.bob.pause(false)
	c.cy.pause(false)
	c.run(20 * time.Second)
	c.hold = func(p packet) bool {
		c.held = nil
		return p.from == c.cy.phone.addr && (len(p.data) > 700 || p.to != c.bob.phone.addr)
	}
	mention := must(c.cy.Submit(c.now, "", make([]byte, 3000), []wire.Key{c.bob.phone.Key()})).ID
	c.run(time.Second)
	short := c.cy.send("short")
	c.within(20*time.Second, "the short message", func() bool { return c.bob.Status().Parked > 0 })
	c.cy.phone.cutOff = true
	c.within(2*time.Minute, "the report", func() bool { return slices.Contains(c.bob.Status().Missing, mention) })
	must(0, c.bob.GiveUp(c.now))
	c.reaches(10*time.Second, short, c.bob)
	c.bob.phone.Sleep(c.now)
	c.hold, c.cy.phone.cutOff = nil, false
	c.within(time.Minute, "the keeping", func() bool { return c.holders(1, mention) == len(c.keepers) })
	c.bob.wantSummary(1, mention)
}

func TestASummaryLooksPastVoidSpam(t *testing.T) {
	t.Parallel()
	for _, later := range []int{1, 300} {
		w := newOwnedWorld(t)
		bob, spammer := w.sleeper(), w.enter(w.newNode())
		mention := w.mod.mention(bob)
		w.mod.say(later)
		w.mod.pause(true)
		for range 2200 {
			spammer.mention(bob)
		}
		spammer.say(1)
		if s := bob.summary(); s.New != later+2202 || s.Mentions.Complete {
			t.Fatalf("before the ban the summary counts %d, and lists all mentions: %v", s.New, s.Mentions.Complete)
		}
		w.setRole(wire.KeyOf(spammer.phone.key), record.None) // the moderator has seen none of the spam, so all of it is void
		w.mod.catchUp()
		bob.summary()
		s := bob.summary()
		if !s.Mentions.Complete || !slices.Equal(s.Mentions.IDs, []wire.ID{mention}) || later == 1 && s.New != 2 {
			t.Errorf("with %d further messages the summary counts %d, with the mentions %+v", later, s.New, s.Mentions)
		}
	}
}
