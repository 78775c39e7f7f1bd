package replica

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/shared/metadata"
)

// A feed names the digest of each channel's metadata. Two may differ for good, in what one keeper has refused. So what a keeper
// owes for a digest that is not its own is one pass over the sibling's metadata, with all that it took from that on disk.

// comparison is such a debt.
type comparison struct {
	channel wire.ChannelID
	// named is the sibling's last digest. It is 0 if the sibling is of the first release, which names none.
	named uint64
	// again is true if the metadata may have changed since the pass began, at beganAt.
	again   bool
	beganAt mono.Time
	// since is as of when this keeper has all that the sibling had, and onDisk as of when it has stored that.
	since, onDisk mono.Time
	// bars is that of a debt.
	bars    bool
	chaseAt mono.Time
	// pass is nil until it begins, and copied true once it has ended.
	pass   *metadata.Copy
	copied bool
	// cancel, unless nil, ends a call to a sibling of the first release.
	cancel func()
}

// metadataLedger holds the comparisons with one sibling.
type metadataLedger struct {
	comparisons map[wire.ChannelID]*comparison
	// turns has them in the order in which to chase them, and some that have ended.
	turns []*comparison
	// compared holds the sibling's digests that a pass has left different from this keeper's.
	compared map[wire.ChannelID]uint64
	// questions are those of the next poll.
	questions []metadataMessage
}

// matches reports whether this keeper has all that it would take from metadata with that digest, though perhaps not on disk.
func (s *Seats) matches(p *peer, channel wire.ChannelID, digest uint64) bool {
	return digest != 0 && s.feed.has(channel) && (p.compared[channel] == digest || s.host.Metadata(channel).Digest() == digest)
}

// count adds a comparison to the sibling's debts, or with -1 takes it off. In a busy channel, those with a sibling of the first release never end.
func (p *peer) count(c *comparison, sign int) {
	i := fleet.ShardOf(c.channel)
	if c.bars {
		p.barring[i] += sign
	}
	if c.bars || c.named != 0 {
		p.owing[i] += sign
	}
}

// oweMetadata takes an entry of a sibling's feed.
func (s *Seats) oweMetadata(now mono.Time, p *peer, e entry) {
	c := p.comparisons[e.channel]
	switch {
	case c != nil:
		p.count(c, -1)
	case !s.Seated(e.channel) || s.matches(p, e.channel, e.metadata) && !s.host.Metadata(e.channel).Storing():
		return
	default:
		if p.comparisons == nil {
			p.comparisons, p.compared = map[wire.ChannelID]*comparison{}, map[wire.ChannelID]uint64{}
		}
		c = &comparison{channel: e.channel, since: p.readAt, onDisk: p.readAt, chaseAt: now.Add(grace)}
		p.comparisons[e.channel], p.turns = c, append(p.turns, c)
	}
	c.named, c.again = e.metadata, c.again || e.metadata != c.named || e.metadata == 0
	if !c.bars && s.bars(p, fleet.ShardOf(e.channel)) {
		c.bars, c.chaseAt = true, now
	}
	p.count(c, 1)
}

// settle ends a comparison if it can, and reports whether it has. What a full disk cannot store is heeded all the same.
func (s *Seats) settle(now mono.Time, p *peer, c *comparison) bool {
	matches := s.matches(p, c.channel, c.named)
	if !matches && !c.copied {
		return false
	}
	p.count(c, -1)
	switch storing := s.host.Metadata(c.channel).Storing(); {
	case !matches && c.again:
		if !storing {
			c.onDisk = c.beganAt
		}
		*c = comparison{channel: c.channel, named: c.named, since: c.beganAt, onDisk: c.onDisk, bars: c.bars && storing, chaseAt: now.Add(grace)}
	case storing:
		c.since = p.readAt
	default:
		if delete(p.comparisons, c.channel); !s.matches(p, c.channel, c.named) {
			p.compared[c.channel] = c.named
		}
		return true
	}
	p.count(c, 1)
	return false
}

// chaseMetadata is chase for the comparisons, and follows it.
func (s *Seats) chaseMetadata(now mono.Time, p *peer) {
	var chased []*comparison
	room := questionsBytes
	p.questions = nil
	p.turns = slices.DeleteFunc(p.turns, func(c *comparison) bool {
		switch {
		case p.comparisons[c.channel] != c:
			return true
		case len(p.questions) == chasedAtOnce || room <= 0 || c.named == 0 && len(p.wants) == chasedAtOnce:
			return false
		case s.settle(now, p, c):
			return true
		case c.chaseAt > now || c.copied || c.cancel != nil || !s.feed.has(c.channel):
			return false
		case c.pass == nil:
			c.pass, c.beganAt, c.again = new(metadata.Copy), now, false
		}
		if c.named == 0 {
			p.wants = append(p.wants, Want{Channel: c.channel})
		} else {
			question := c.pass.Question(s.host.Metadata(c.channel))
			p.questions, room = append(p.questions, metadataMessage{c.channel, question}), room-len(question)
		}
		c.chaseAt, chased = now.Add(chaseEvery), append(chased, c)
		return true
	})
	p.turns = append(p.turns, chased...)
}

// answerQuestions answers a sibling's, in about so many bytes.
func (s *Seats) answerQuestions(p *peer, questions []metadataMessage, room int) (answers []metadataMessage) {
	for _, q := range questions {
		if room > 0 && s.shares(p, q.channel) {
			answer := s.host.Metadata(q.channel).Answer(q.body, shortBytes)
			answers, room = append(answers, metadataMessage{q.channel, answer}), room-len(answer)
		}
	}
	return answers
}

func (s *Seats) takeAnswer(now mono.Time, p *peer, answer metadataMessage) {
	if c := p.comparisons[answer.channel]; c != nil && c.pass != nil && !c.copied {
		c.copied, c.chaseAt = c.pass.Take(s.host.Metadata(c.channel), answer.body), now
	}
}

// askRecords goes on with a pass at a sibling of the first release, whose ticket has brought its passes.
func (s *Seats) askRecords(p *peer, channel wire.ChannelID) {
	c := p.comparisons[channel]
	if c == nil || c.named != 0 || c.pass == nil || c.copied || c.cancel != nil {
		return
	}
	c.cancel = s.host.AskRecords(channel, p.Keeper, func(whole bool) { c.cancel, c.copied = nil, whole })
	c.copied = c.cancel == nil
}

// dropComparisons precedes the forgetting of what a sibling has told.
func (p *peer) dropComparisons() {
	for _, c := range p.turns {
		if p.comparisons[c.channel] == c {
			p.readAt = min(p.readAt, c.since)
		}
		if c.cancel != nil {
			c.cancel()
		}
	}
}
