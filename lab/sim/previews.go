package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/preview"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

// This file has apps that preview their channels and skip ahead. The judge checks that every reader gets a message after all that
// its author had previewed. The checks here need the simulator's view of keepers and of what each message cites.

const (
	// previewPatience is how long an app waits for a page or a skip.
	previewPatience = 20 * time.Second
	// An app previews up to previewLead before one of its sends, so that it often sends while its log is still behind.
	previewLead = time.Second
)

// Previewing describes those apps.
type Previewing struct {
	// Previews is how many times each app previews at a random time, and before that share of its sends it does so too.
	Previews     int
	PreviewShare float64
	// Skips is the share of apps that call SkipToNow after some previews. SkipBehind, unless 0, is the setting of half of them.
	Skips      float64
	SkipBehind int
}

// previews draws them. It makes more phones sleep, since only a phone that is behind has a use for either.
func (d dice) previews(s *scenario.Scenario, chaos *Chaos) {
	chaos.Previewing = Previewing{
		Previews: 1 + d.IntN(8), PreviewShare: d.scale(0.05, 1),
		Skips: sometimes(d, 0.7, d.scale(0.25, 0.9)), SkipBehind: sometimes(d, 0.5, int(d.scale(20, 200))),
	}
	if c := &s.Channels[0]; chaos.Skips > 0 && !c.Owned && c.Backlog == 0 && d.chance(0.5) { // a newcomer then has something to skip
		c.Backlog = int(d.scale(60, 400))
		s.Faults = append(s.Faults, scenario.Fault{Kind: scenario.Join, At: d.span(s.Duration/20, s.Duration/2), Count: 1 + s.Participants/4})
	}
	if s.Sleep.Share == 0 && chaos.Leaves == 0 && d.chance(0.7) {
		s.Sleep = scenario.Sleep{Share: d.scale(0.3, 0.9), LookEvery: s.Duration, AwakeFor: upTo(d.span(time.Second, 8*time.Second)), ColdShare: d.Float64() / 2}
	}
}

// previewer is one such app.
type previewer struct {
	m          *member
	rng        *rand.Rand
	skips      bool
	skipBehind int
	// skipped holds the channels in which it has called SkipToNow.
	skipped map[wire.ChannelID]bool
	// shown holds, in order, what it has previewed since each channel was last opened.
	shown map[*engine.Channel][]plan.Seq
	// cuedFor is the time of the last send before which it may have previewed.
	cuedFor mono.Time
}

// previewRecord is what an app remembers of one channel's previews. It is set back with the app.
type previewRecord struct {
	previewed []plan.Seq
	// beforeSkip holds those that its log lacked at a skip, and must still get.
	beforeSkip []plan.Seq
	// first and last bound its last page.
	first, last store.Position
}

// newPreviewer returns nil in a run with no previews.
func newPreviewer(m *member, c Previewing) *previewer {
	if c == (Previewing{}) {
		return nil
	}
	s := m.run.scenario
	p := &previewer{m: m, rng: rand.New(rand.NewPCG(uint64(s.Seed), uint64(m.index)<<8|'p')), skipped: map[wire.ChannelID]bool{}, shown: map[*engine.Channel][]plan.Seq{}}
	if p.skips = p.rng.Float64() < c.Skips; p.skips && p.rng.IntN(2) == 0 {
		p.skipBehind, m.config.AuditSkips = c.SkipBehind, p.checkAutomaticSkip
	}
	for range c.Previews {
		m.at(s.Start().Add(time.Duration(p.rng.Int64N(int64(s.Duration+s.Duration/4)))), p.previewAny)
	}
	m.at(s.Start(), p.cue)
	return p
}

// cue may plan a preview shortly before the app's next send.
func (p *previewer) cue(now mono.Time) {
	m := p.m
	if next := m.script.Next(); next != p.cuedFor && next > now && next < now.Add(previewLead) {
		if p.cuedFor = next; p.rng.Float64() < m.run.chaos.PreviewShare {
			p.previewAny(now)
		}
	}
	if now < m.run.scenario.End() {
		m.at(now.Add(previewLead/2), p.cue)
	}
}

// skipSetting returns the app's SkipBehind. It may be called on nil.
func (c *chaos) skipSetting() int {
	if c == nil || c.previewer == nil {
		return 0
	}
	return c.previewer.skipBehind
}

func (p *previewer) previewAny(mono.Time) {
	m := p.m
	if len(m.seats) == 0 {
		return
	}
	s := &m.seats[p.rng.IntN(len(m.seats))]
	if !m.canAct(s) {
		return
	}
	if p.skips && p.rng.IntN(2) == 0 { // with no preview first, a skip leaves out more
		p.skip(s)
		return
	}
	asked := preview.Request{Span: preview.Newest, Limit: 1 + p.rng.IntN(60), Bytes: preview.MaxPageBytes}
	switch choice := p.rng.IntN(8); {
	case choice == 0:
		asked.Span, asked.Limit = preview.Summary, 1
	case choice == 1 && s.lastPreviewed != (wire.ID{}):
		asked.Span, asked.ID, asked.Limit = preview.ByID, s.lastPreviewed, 1
	case choice <= 3 && s.first != (store.Position{}):
		asked.Span, asked.Position = preview.Before, s.first
	case choice == 4 && s.last != (store.Position{}):
		asked.Span, asked.Position, asked.Wait = preview.After, s.last, true
	}
	channel, calledAt, life, before := s.channel, m.clock, s.read, m.outsetOf(s)
	p.call(s, func() func() {
		return channel.Preview(m.mono(), asked, func(page *preview.Reply, err error) {
			if m.crashed || s.read != life {
				return
			}
			if err != nil {
				p.failed("preview", err)
				return
			}
			if p.got(s, &asked, page, calledAt); asked.Span == preview.Summary {
				m.checkSummary(s, before, page)
			}
			if p.skips && p.rng.IntN(3) == 0 {
				m.at(m.clock, func(mono.Time) { p.skip(s) })
			}
		})
	})
}

// call makes a call that uses the network even while the phone sleeps, and gives it up after a time.
func (p *previewer) call(s *seat, start func() (stop func())) {
	m, channel := p.m, s.channel
	m.muted = false // the user has opened the app, which has yet to wake its node
	stop := start()
	m.settle()
	m.at(m.clock.Add(previewPatience), func(mono.Time) {
		if s.channel == channel && m.node != nil && !m.frozen {
			stop()
		}
	})
}

func (p *previewer) failed(call string, err error) {
	if errors.Is(err, engine.ErrOldKeepers) {
		panic("the keepers do not understand a " + call)
	}
	p.m.run.complain(p.m.host, call, err)
}

func (p *previewer) skip(s *seat) {
	m := p.m
	if !m.canAct(s) {
		return
	}
	p.skipped[s.id] = true
	p.call(s, func() func() {
		return s.channel.SkipToNow(m.mono(), func(err error) {
			if err != nil {
				p.failed("skip", err)
			}
		})
	})
}

// got records a page, and checks it.
func (p *previewer) got(s *seat, asked *preview.Request, page *preview.Reply, calledAt mono.Time) {
	m, posts := p.m, map[wire.PostID]bool{}
	var ids []wire.ID
	for _, e := range page.Entries {
		seq := s.lineage.number(e.Message.ID, plan.Identify(m.run.scenario.Seed, s.index, s.textOf(e.Message)))
		verdict := s.channel.Judge(policy.HeaderOf(e.Message))
		if seq == plan.Corrupt || e.Repeat && asked.Span != preview.ByID || posts[e.Message.Post()] && s.moderated == nil || verdict.Unknown {
			panic(fmt.Sprintf("a preview has message %d, %v, as a repeat: %v, with the verdict %+v", seq, e.Message.ID, e.Repeat, verdict))
		}
		if m.run.trace != nil {
			m.trace(s, "previews message %d, %v, under the heads %v", seq, e.Message.ID, page.Heads)
		}
		if !s.channel.Holds(e.Message.ID) {
			m.reach("a preview was ahead of the log")
		}
		m.recorder.Previewed(m.clock, s.index, seq)
		p.shown[s.channel] = append(p.shown[s.channel], seq)
		posts[e.Message.Post()], ids, s.previewed = true, append(ids, e.Message.ID), append(s.previewed, seq)
	}
	if len(ids) == 0 {
		return
	}
	s.first, s.last, s.lastPreviewed = page.Entries[0].Position, page.Entries[len(ids)-1].Position, ids[0]
	state, _ := s.channel.Policy()
	m.world.later(m.host, func() error {
		s.lineage.refresh()
		if err := errors.Join(s.checkPageOrder(page.Entries), m.run.fleet.checkKept(s, ids), m.run.fleet.checkFresh(s, state, calledAt)); err != nil {
			return fmt.Errorf("phone %d: the preview of channel %d that it called at %v %w", m.index, s.index, time.Duration(calledAt), err)
		}
		return nil
	})
}

// checkPageOrder allows a message after one that follows it only if it is marked late, as in a log.
func (s *seat) checkPageOrder(entries []store.Entry) error {
	var walked, followed bitset
	for _, e := range entries {
		id := e.Message.ID
		if seq := s.lineage.seqOf(id); seq != plan.Corrupt && !e.Late && followed.has(int(seq)) {
			return fmt.Errorf("has message %d unmarked, after one that follows it", seq)
		}
		followed.addSeqs(s.lineage.ancestors(id, &walked))
	}
	return nil
}

// noteHad takes the messages that have entered a keeper's log on disk, in a run with previews.
func (r *keptRoom) noteHad(keeper int, ids []wire.ID) {
	for _, id := range ids {
		if !slices.Contains(r.hadBy[id], keeper) {
			r.hadBy[id] = append(r.hadBy[id], keeper)
		}
	}
}

// checkKept demands that two keepers have had each message on disk. A disk may be lost or trimmed while the page is on its way.
func (f *keeperFleet) checkKept(s *seat, ids []wire.ID) error {
	for _, id := range ids {
		if had := f.rooms[s.id].hadBy[id]; len(had) < fleet.Quorum {
			return fmt.Errorf("has %v, which is not kept: the keepers %v have had it", id, had)
		}
	}
	return nil
}

// checkFresh takes the records of a member that has previewed an owned channel, or nil.
func (f *keeperFleet) checkFresh(s *seat, state *policy.State, calledAt mono.Time) error {
	if state == nil || f.forfeit {
		return nil
	}
	for _, r := range f.rooms[s.id].records {
		if r.at < calledAt && (holding{state: state}).lacks(r) {
			return fmt.Errorf("was judged without a record that was kept at %v", time.Duration(r.at))
		}
	}
	return nil
}

// checkFollowsPreviews follows each call of Send that has saved a new message. A reader nearly always has the previewed messages
// first anyway, so the judge alone would seldom see that one is not cited.
func (m *member) checkFollowsPreviews(s *seat, sent sending) {
	message, previewed := s.channel.InOutbox(sent.id), s.previewed[:min(sent.previewed, len(s.previewed))]
	if message == nil || len(previewed) == 0 || sent.repeats {
		return
	}
	if slices.ContainsFunc(message.Deps, func(id wire.ID) bool { return !s.channel.Holds(id) && s.channel.InOutbox(id) == nil }) {
		m.reach("a send followed a preview that the log lacked")
	}
	m.world.later(m.host, func() error {
		s.lineage.refresh()
		var followed bitset
		followed.addSeqs(s.lineage.ancestors(sent.id, new(bitset)))
		if at := slices.IndexFunc(previewed, func(seq plan.Seq) bool { return !followed.has(int(seq)) }); at >= 0 {
			return fmt.Errorf("phone %d: its message %d of channel %d does not follow message %d, which it had previewed", m.index, sent.Seq, s.index, previewed[at])
		}
		return nil
	})
}

// noteSkip follows the app's being told of a gap, and reports whether that is one which it has asked for. The app is then owed
// nothing that the gap stands for, except its own messages and the last that it has previewed since its node started.
// Those may come late, so they are excused with the rest, and owed again as a refill.
func (m *member) noteSkip(s *seat, id wire.ID) bool {
	if m.chaos == nil || m.chaos.previewer == nil || !s.channel.SkippedOver(id) {
		return false
	}
	if p := m.chaos.previewer; p.skipBehind == 0 && !p.skipped[s.id] {
		return false
	}
	m.reach("an app skipped ahead")
	shown := m.chaos.previewer.shown[s.channel]
	for _, seq := range shown[max(0, len(shown)-preview.MaxShown):] {
		if !s.read.has(int(seq)) && !s.notOwed.has(int(seq)) && !slices.Contains(s.beforeSkip, seq) {
			s.beforeSkip = append(s.beforeSkip, seq)
		}
	}
	walked, read := new(bitset), s.read.clone()
	m.skipLater(s, func(skip func([]plan.Seq, judge.Grounds)) {
		skip(slices.DeleteFunc(s.lineage.ancestors(id, walked), func(seq plan.Seq) bool { return read.has(int(seq)) }), judge.Before)
	})
	return true
}
