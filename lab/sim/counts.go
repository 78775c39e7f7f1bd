package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/mention"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/preview"
)

// This file checks each summary, and the reason for each automatic skip. Messages are on their way while a keeper counts, and apps read
// with a delay. So the simulator works out which messages must be counted and which may be, and the count has to lie between the two.

// estimateError is by which share a count over preview.ExactCount may miss those bounds.
const estimateError = 0.2

// outset is what an app had when its node began to count.
type outset struct {
	at      time.Duration
	key     wire.Key
	read    *bitset
	skipped []wire.ID
}

func (m *member) outsetOf(s *seat) outset {
	// A spared message may lie among the newest, so it does not stand for what it follows.
	skipped := slices.DeleteFunc(slices.Clone(s.channel.Status().Gaps), func(id wire.ID) bool { return !s.channel.SkippedOver(id) || s.channel.Spared(id) })
	return outset{time.Duration(m.clock), m.node.Key(), s.read.clone(), skipped}
}

// mayCount returns other authors' messages that some keeper has had, and that the app had neither read nor skipped.
func (f *keeperFleet) mayCount(s *seat, o outset) (messages []*wire.Message) {
	var walked, skipped bitset
	for _, id := range o.skipped {
		skipped.addSeqs(s.lineage.ancestors(id, &walked))
	}
	for _, id := range slices.SortedFunc(maps.Keys(f.rooms[s.id].hadBy), wire.ID.Compare) {
		k := s.lineage.kin[id]
		if k == nil || k.message == nil || k.message.Author == o.key || o.read.has(int(k.seq)) {
			continue
		}
		if !skipped.has(int(k.seq)) || slices.Contains(s.previewed, k.seq) {
			messages = append(messages, k.message)
		}
	}
	return messages
}

// mustCount returns those of some messages that the summary's keeper held, that the member has still neither had nor gone
// without, and that its app would show.
func (m *member) mustCount(s *seat, summary *preview.Reply, messages []*wire.Message) []*wire.Message {
	f := &m.run.fleet
	var walked, named bitset
	for _, head := range summary.Heads {
		named.addSeqs(s.lineage.ancestors(head, &walked))
	}
	tries := map[wire.PostID]int{}
	for _, id := range s.lineage.bySeq {
		if k := s.lineage.kin[id]; k != nil && k.message != nil && k.message.Tagged() {
			tries[k.message.Post()]++
		}
	}
	return slices.DeleteFunc(slices.Clone(messages), func(message *wire.Message) bool {
		id, seq := message.ID, int(s.lineage.seqOf(message.ID))
		// A keeper may have trimmed it, or have a record that has yet to reach the member.
		unseen := slices.ContainsFunc(f.rooms[s.id].hadBy[id], func(host int) bool {
			k := f.keepers[host-m.run.phones]
			return k.node == nil || k.node.Channel(s.id) == nil || !k.holds(s.id, id) || hides(k.node.Channel(s.id), message)
		})
		had := s.ever.has(seq) || s.notOwed.has(seq) || m.holds(s.id, id)
		return !named.has(seq) || id.Height < summary.WholeFrom || unseen || had || tries[message.Post()] > 1 || hides(s.channel, message)
	})
}

func hides(c *engine.Channel, m *wire.Message) bool {
	return c.Judge(policy.HeaderOf(m)) != engine.Verdict{}
}

// checkSummary follows each summary.
func (m *member) checkSummary(s *seat, o outset, summary *preview.Reply) {
	channel := s.channel
	m.world.later(m.host, func() error {
		s.lineage.refresh()
		may, must := m.run.fleet.mayCount(s, o), []*wire.Message(nil)
		if m.node != nil && s.channel == channel && !s.left {
			must = m.mustCount(s, summary, may)
		}
		if len(must) > 0 && len(must) == len(may) {
			m.reach("a summary had only one right count")
		}
		if err := judgeSummary(s.id, o.key, summary, must, may); err != nil {
			return fmt.Errorf("phone %d: the summary of channel %d that it asked for at %v %w", m.index, s.index, o.at, err)
		}
		return nil
	})
}

func judgeSummary(channel wire.ChannelID, member wire.Key, summary *preview.Reply, must, may []*wire.Message) error {
	least, most := float64(len(must)), float64(len(may))
	if len(must) > preview.ExactCount {
		least = max(preview.ExactCount+1, least*(1-estimateError))
	}
	if len(may) > preview.ExactCount {
		most *= 1 + estimateError
	}
	if count := float64(summary.New); count < least || count > most {
		return fmt.Errorf("counts %d messages, and not %d to %d", summary.New, len(must), len(may))
	}
	mentions := func(messages []*wire.Message) []wire.ID {
		return idsOfMessages(slices.DeleteFunc(slices.Clone(messages), func(m *wire.Message) bool { return !mention.Names(m, channel, member) }))
	}
	allowed := mentions(may)
	for _, id := range summary.Mentions.IDs {
		if !slices.Contains(allowed, id) {
			return fmt.Errorf("lists %v, which is no new mention", id)
		}
	}
	for _, id := range mentions(must) {
		if summary.Mentions.Complete && !slices.Contains(summary.Mentions.IDs, id) {
			return fmt.Errorf("leaves out the mention %v, and does not say that there are more", id)
		}
	}
	return nil
}

func idsOfMessages(messages []*wire.Message) (ids []wire.ID) {
	for _, m := range messages {
		ids = append(ids, m.ID)
	}
	return ids
}

// checkAutomaticSkip follows each skip that the setting SkipBehind begins.
func (p *previewer) checkAutomaticSkip(channel wire.ChannelID) {
	m, s := p.m, p.m.seat(channel)
	o := m.outsetOf(s)
	m.reach("a node skipped by itself")
	m.world.later(m.host, func() error {
		s.lineage.refresh()
		if lacked := len(m.run.fleet.mayCount(s, o)); lacked <= p.skipBehind {
			return fmt.Errorf("phone %d: at %v it skips in channel %d with a limit of %d, and lacks at most %d messages", m.index, o.at, s.index, p.skipBehind, lacked)
		}
		return nil
	})
}
