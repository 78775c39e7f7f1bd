package replica

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// pollEvery is the pause between polls of a sibling, and rarePoll that for a keeper that does not concern this one.
	pollEvery, rarePoll = 200 * time.Millisecond, 2 * time.Second
	// quietAfter is for how long a sibling may go unheard before the next seat acts for it.
	quietAfter = 700 * time.Millisecond
	// A poll is replaced once it has been out for the lease, and twice as long as the last one was, but at most longestPoll.
	// So a line that is only slow still finishes a long one.
	longestPoll = time.Minute
	// pageBytes is about how much of a feed one report holds, and parcelsBytes how much of tickets and bundles.
	pageBytes, parcelsBytes = 64 << 10, 512 << 10
	// questionsBytes is about how much one poll asks about metadata, and one report answers.
	questionsBytes = 128 << 10
)

// peer is a keeper of the list, as this one knows it.
type peer struct {
	fleet.Keeper
	// generation is the latest that this keeper has heard of.
	generation Generation
	// seats holds the shards in which it has a seat, and shared those in which both have.
	seats, shared shardSet
	// vouchedAt is when the last poll was sent whose report showed that this keeper is not fenced.
	heardAt, vouchedAt mono.Time
	// answeredAt is when its last report came, and overdue is true if a poll has timed out since. Its own polls then do not count as being heard.
	answeredAt mono.Time
	overdue    bool
	// readAt is when the last poll was sent whose report ended its feed.
	readAt mono.Time
	// partialAt is, for each shard, when the last such poll was sent whose report did not call its folder whole.
	partialAt [fleet.Shards]mono.Time
	// pollAt is when the next poll is sent. It replaces any that is still out, which cancel ends.
	pollAt mono.Time
	cancel func()
	// The last poll was sent at sentAt. Took is for how long the last that was answered or overdue had been out.
	sentAt mono.Time
	took   time.Duration
	// hurried is true if a poll has been replaced since the last answer. On a slow line, two would replace each other's for good.
	hurried bool
	// readings counts those that were begun.
	readings int
	reading
}

// reading is what a peer has told under the present list, and the present generations of both.
type reading struct {
	// cursor is the serial of the last change that was read from its feed, and ended is true once that has been the last of all.
	cursor uint64
	ended  bool
	// standing and rumours are those of the last report that ended the feed.
	standing
	rumours []rumour
	fenced  [fleet.Shards]fencing
	// witnessed holds the shards in which any of its reports has called it abreast.
	witnessed shardSet
	ledger
	metadataLedger
}

// readAgain forgets what a peer has told. A shard that was filling from it compares anew, since the rest may be gone.
func (s *Seats) readAgain(now mono.Time, p *peer) {
	p.dropComparisons()
	s.noteUnpaid(p)
	p.reading, p.readings = reading{}, p.readings+1
	p.pollAnew(now)
	for i := range s.shards {
		if sh := &s.shards[i]; sh.stage == filling && p.shared.has(fleet.Shard(i)) {
			sh.stage, sh.sources = comparing, nil
			for _, sibling := range sh.siblings { // what they have told since did not bar
				s.readAgain(now, sibling)
			}
		}
	}
}

func (p *peer) pollAnew(now mono.Time) {
	if p.cancel != nil {
		p.cancel()
	}
	p.pollAt, p.cancel = now, nil
}

// await notes that a call leaves.
func (p *peer) await(now mono.Time) {
	p.sentAt, p.pollAt = now, now.Add(min(max(2*p.took, lease), longestPoll))
}

func (s *Seats) poll(sentAt mono.Time, p *peer) {
	if p.cancel != nil { // whatever holds it up may be the session's
		p.took, p.overdue, s.pollsReplaced = sentAt.Sub(p.sentAt), true, s.pollsReplaced+1
		p.heardAt = p.answeredAt
		p.cancel()
		s.host.Redial(p.Keeper)
	}
	request := poll{list: s.list.Number, generation: s.self.generation, cursor: p.cursor, wants: p.wants, questions: p.questions}
	p.await(sentAt)
	p.cancel = s.host.Call(p.Keeper, request.append(), func(now mono.Time, answer []byte) {
		p.pollAt, p.cancel, p.hurried, p.took = now.Add(pollEvery), nil, false, now.Sub(sentAt)
		if r, ok := parseReport(answer); ok {
			s.takeReport(now, sentAt, p, r)
		}
		if p.pollAt == now.Add(pollEvery) && !s.concerns(p) {
			p.pollAt = now.Add(rarePoll)
		}
	})
}

// concerns reports whether this keeper shares a shard with another, copies from it, or is handing channels on to it.
func (s *Seats) concerns(p *peer) bool {
	for i := range fleet.Shard(fleet.Shards) {
		if p.seats.has(i) && s.feed.channels[i] > 0 {
			return true
		}
	}
	return p.shared != 0 || len(p.debts) > 0
}

// answerPoll returns the report for a poll. Anybody is told of the list and where this keeper is ready, and only one on the list of more.
func (s *Seats) answerPoll(now mono.Time, from fleet.Keeper, q poll) report {
	r, index := report{list: s.list.Number}, s.list.Index(from.Key)
	if q.list < r.list {
		r.newer = s.list.Raw
	}
	r.ready = s.where(func(_ fleet.Shard, sh *shard) bool { return sh.stage == ready })
	if q.list != r.list || index < 0 || from.Key == s.self.Key {
		return r
	}
	p := s.peers[index]
	if now.Sub(p.heardAt) > quietAfter && p.cancel != nil && !p.hurried { // its retries have grown rare
		p.hurried = true
		p.pollAnew(now)
	}
	// A machine that the key has moved away from may run again. Only the run that answers at the listed address counts.
	// This keeper's own calls may come from an unlisted address too, so the caller can learn its generation only from an answer.
	if from.Addr.IsValid() && from.Addr != p.Addr && q.generation.after(p.generation) {
		return report{list: r.list, rumours: []rumour{{generation: s.self.generation}}}
	}
	// One that calls and cannot be called would tell a sibling that restarts nothing. So it stays fenced until it answers.
	if s.polledAt = now; !p.overdue {
		p.heardAt = now
	} else if p.generation.isFence() {
		return report{list: r.list}
	}
	s.noteGaps(now)
	if s.hear(now, p, q.generation); len(s.unopened) > 0 && !s.openingHangs {
		return report{list: r.list}
	}
	for _, other := range s.peers {
		r.rumours = append(r.rumours, rumour{other.generation, s.silent(now, other)})
	}
	// One that has lost a seat lets go on this word, and may hold what no sibling does.
	r.ready &= s.where(func(i fleet.Shard, _ *shard) bool { return p.seats.has(i) || p.ended && p.owing[i] == 0 })
	lagging, unopened := s.lagging(), s.unopenedShards()
	r.whole, r.unopened, r.unused = s.where(s.whole)&^unopened, s.where(s.whole)&unopened, s.record.Unused
	r.abreast = s.where(func(i fleet.Shard, sh *shard) bool { return sh.abreast && !lagging.has(i) || s.attested(i, sh) }) &^ unopened
	r.catchingUp = s.where(func(_ fleet.Shard, sh *shard) bool { return s.catchesUp(now, sh) })
	r.covers = s.where(func(_ fleet.Shard, sh *shard) bool { return sh.cover.holds(sh) && sh.cover.absent != p })
	r.cursor, r.ended = s.feed.serial, true
	size := 0
	for c := range s.feed.after(q.cursor) {
		if size > pageBytes {
			r.cursor, r.ended = c.serial-1, false
			break
		}
		if p.seats.has(fleet.ShardOf(c.channel)) {
			e := entry{c.channel, s.host.Heads(c.channel), s.host.Metadata(c.channel).Digest(), s.damaged(c.channel)}
			r.entries, size = append(r.entries, e), size+len(c.channel)+8+(len(e.heads)+len(e.damaged))*(wire.HashSize+4)
		}
	}
	r.answers = s.answerQuestions(p, q.questions, questionsBytes)
	r.parcels = s.pack(p, q.wants)
	return r
}

// hear takes a generation of a keeper's, which may be this one.
func (s *Seats) hear(now mono.Time, p *peer, g Generation) {
	if !g.after(p.generation) {
		return
	}
	if p.generation = g; p == s.self {
		s.renew(now)
		return
	}
	s.readAgain(now, p)
	s.hashViews()
}

func (s *Seats) takeReport(now, sentAt mono.Time, p *peer, r report) {
	if r.list < s.list.Number {
		s.publish(now, p) // until it has stored the list it tells nothing, and so counts as silent
		return
	}
	if p.heardAt, p.answeredAt, p.overdue = now, now, false; r.list > s.list.Number {
		if list, err := fleet.ParseList(r.newer); err == nil {
			s.Offer(now, list)
		}
		return
	}
	s.noteGaps(now)
	if s.confirmedAt = now; len(r.rumours) != len(s.peers) { // this keeper is not on the list, or not yet known to answer at its address
		if len(r.rumours) == 1 {
			s.hear(now, p, r.rumours[0].generation)
		}
		p.ready = r.ready
		s.release()
		return
	}
	readings := p.readings
	for i, heard := range r.rumours {
		s.hear(now, s.peers[i], heard.generation)
	}
	// The report may follow a cursor that no longer holds, or its sender have yet to hear that it must renew.
	if p.readings != readings || r.rumours[s.list.Index(p.Key)].generation != p.generation {
		return
	}
	p.vouchedAt = sentAt
	for _, answer := range r.answers { // first, since bundles may need those records
		s.takeAnswer(now, p, answer)
	}
	for _, got := range r.parcels {
		s.unpack(p, got)
	}
	for _, e := range r.entries {
		s.owe(now, sentAt, p, e)
		s.oweMetadata(now, p, e)
	}
	s.chase(now, p)
	s.chaseMetadata(now, p)
	if p.cursor = r.cursor; !r.ended || len(p.wants)+len(p.questions) > 0 {
		p.pollAt = now
	}
	if r.ended {
		p.ended, p.standing, p.rumours = true, r.standing, r.rumours
		p.witnessed |= r.abreast
		s.noteTouch(now, sentAt, p)
		s.advance(now)
		s.coverAbsent(now, p)
		if s.release(); s.missedLoss() {
			s.renew(now)
		}
	}
}

// publish gives a peer the list, and then polls it again. The call is replaced as a poll is.
func (s *Seats) publish(now mono.Time, p *peer) {
	p.await(now)
	p.cancel = s.host.Call(p.Keeper, PublishRequest(s.list), func(now mono.Time, _ []byte) { p.pollAt, p.cancel = now.Add(pollEvery), nil })
}

// Acts reports whether this keeper is the one to do what only one of a channel's should: it counts, and no earlier seat is
// ready and heard from. For a moment two may, or none.
func (s *Seats) Acts(now mono.Time, channel wire.ChannelID) bool {
	i := fleet.ShardOf(channel)
	for _, seat := range s.list.Shards[i] {
		p := s.peers[seat.Keeper]
		if p == s.self {
			return s.View(channel) != fleet.View{}
		}
		if p.ready.has(i) && now.Sub(p.heardAt) <= quietAfter {
			break
		}
	}
	return false
}
