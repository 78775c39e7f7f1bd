package push

import (
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// A keeper whose log has grown asks both siblings where they stand with its heads. The same question compares their tables.

const (
	// The keeper that acts asks every eagerly, and pushes after keptWait even if no sibling has the news. The others ask every calmly.
	eagerly, keptWait, calmly = 20 * time.Millisecond, time.Second, time.Second
	// actsCheck is how often the others look whether it is now their turn.
	actsCheck = 100 * time.Millisecond
	// stepIn is how long, for each seat before its own, a keeper waits although nobody pushes.
	stepIn = 4 * time.Second
	// aloneWait is how long a keeper that starts makes no push unless it has a sibling's table. Its own may be old.
	aloneWait = 20 * time.Second
	// callLife is after how long an unanswered question is given up, since the seat may have changed hands.
	callLife = 10 * time.Second
	// rowBytes is about how much of a table one answer carries.
	rowBytes = 256 << 10
)

// The first byte of a question. The first release with keepers leaves out what is in brackets.
//
//	1 | digest[8] | heads | (all rows' digest[8])   answer: stage | digest[8] | (all rows' digest[8] | if it has pushed all: the last entry's age in ms | or finds it too old[1] | the IDs of its last pushes)
//	  | (1, if it takes stuck rows)                 or: stage + namesStuck | both digests | the hashes[8] of the rows that it cannot reach
//	2 | first row | digests[8] | (scope)            answer: next row | rows
//	(3)                                             answer: too many[1] | the hashes[8] of the rows that may be owed reminders
//
// mentionconfer.go has a fourth.
const askStage, askRows, askUnheeded = 1, 2, 3

// stage is where a sibling stands with some heads.
type stage byte

const (
	lacking stage = iota
	holding
	// pushing and pushed are only for a sibling whose table is the same.
	pushing
	pushed
	// namesStuck is added to holding or pushing if rows follow that the sibling cannot reach (standin.go).
	namesStuck stage = 0x80
)

type conferring struct {
	siblings [fleet.Seats]sibling
	// informed is true once it has had all of one sibling's rows since startedAt.
	informed  bool
	startedAt mono.Time
	// covered is the end of the log up to which this keeper has begun to push, or a sibling has finished.
	covered uint64
	// hasty is the end up to which it has pushed news that no sibling had. A Sync need not bring that, so it is pushed again once it is kept.
	hasty uint64
	// named holds the messages that the last pushes have named, its own or a sibling's, in the order of the notices.
	named []wire.ID
	// laggingSince is since when the log has been longer than that, with no sibling at work.
	laggingSince mono.Time
	// Until watchUntil it asks its siblings although the log has not grown.
	watchUntil mono.Time
}

type sibling struct {
	cancel  func() // nil unless it is being asked
	askedAt mono.Time
	// stage is its last answer, which came at heardAt, to a question that was put when the log ended at end.
	stage   stage
	heardAt mono.Time
	end     uint64
	// expired is the last such end that it has found too old to push.
	expired uint64
	// copied is true once this keeper has had all its rows, and alike while their tables are known to be the same.
	copied, alike bool
	// takesStuck is true if its last question has said that it stands in for stuck rows.
	takesStuck bool
}

func appendSized(b, data []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(data))), data...)
}

func (p *Pusher) tableChanged(now mono.Time) {
	for i := range p.siblings {
		if s := &p.siblings[i]; s.alike {
			s.alike, s.askedAt = false, now
		}
	}
	p.wake(now)
}

// unaware reports whether it has yet to have all the rows of some sibling.
func (p *Pusher) unaware() bool {
	return slices.ContainsFunc(p.siblings[:], func(s sibling) bool { return !s.copied })
}

func (p *Pusher) tickConference(now mono.Time) {
	own, acts := p.channel.Seat()
	if own < 0 {
		return
	}
	p.siblings[own] = sibling{copied: true, alike: true}
	end := p.channel.End()
	if len(p.table.rows) == 0 && !p.unaware() {
		p.covered = end
	}
	lagging := p.decide(now, own, acts, end)
	pause := calmly
	if lagging && acts && p.hasty != end {
		pause = eagerly
	}
	for seat := range p.siblings {
		s := &p.siblings[seat]
		if s.cancel != nil && now.Sub(s.askedAt) >= callLife {
			s.cancel()
			s.cancel = nil
		}
		switch at := s.askedAt.Add(pause); {
		case s.cancel != nil:
			p.tickBy(s.askedAt.Add(callLife))
		case seat == own || s.alike && !lagging && now >= p.watchUntil:
		case now < at:
			p.tickBy(at)
		default:
			p.askStage(now, seat, end)
		}
	}
}

// decide begins a sweep if it is time, and reports whether the siblings' word is needed for that.
func (p *Pusher) decide(now mono.Time, own int, acts bool, end uint64) bool {
	if p.covered = min(p.covered, end); p.covered == end || len(p.table.rows) == 0 {
		p.laggingSince = mono.Never
		return false
	}
	if p.barred(now) {
		p.laggingSince = mono.Never
		return true
	}
	if at := p.sweptAt.Add(sweepGap); now < at {
		p.tickBy(at)
		return false
	}
	p.laggingSince = min(p.laggingSince, now)
	at, kept := p.laggingSince.Add(time.Duration(own)*stepIn+keptWait), p.covered
	for _, s := range p.siblings {
		if s.stage == holding {
			kept = max(kept, s.end)
		}
	}
	if kept == p.covered && p.hasty == end {
		p.laggingSince = mono.Never
		return true
	}
	if acts {
		if at = p.laggingSince.Add(keptWait); kept > p.covered {
			at = now
		}
		// A keeper that has just started first hears all who answer, since one may have pushed all this long ago.
		if p.covered == 0 && slices.ContainsFunc(p.siblings[:], func(s sibling) bool { return s.cancel != nil }) {
			at = max(at, p.laggingSince.Add(keptWait/4))
		}
	}
	if !p.informed {
		at = max(at, p.startedAt.Add(aloneWait))
	}
	if now < at {
		p.tickBy(min(at, now.Add(actsCheck)))
		return true
	}
	if p.laggingSince = mono.Never; kept == p.covered {
		p.sweep(now, p.covered, end)
		p.hasty = end
	} else {
		for i := 0; p.hasty > p.covered && i < len(p.table.rows); i++ {
			row := p.table.rows[i]
			row.served, row.heeded = min(row.served, p.covered), min(row.heeded, p.covered)
		}
		p.sweep(now, p.covered, kept)
		p.covered = kept
	}
	p.tickBy(now.Add(sweepGap))
	return false
}

func (p *Pusher) ask(now mono.Time, seat int, question []byte, done func(mono.Time, *wire.Reader)) {
	s := &p.siblings[seat]
	s.askedAt = now
	s.cancel = p.channel.Ask(now, seat, question, func(now mono.Time, answer []byte) {
		s.cancel = nil
		if p.wake(now); answer != nil {
			r := wire.NewReader(answer)
			done(now, &r)
		}
	})
}

func (p *Pusher) askStage(now mono.Time, seat int, end uint64) {
	own := [scopes]uint64{p.table.digest(latestRows), p.table.digest(allRows)}
	question := wire.AppendIDs(binary.BigEndian.AppendUint64([]byte{askStage}, own[latestRows]), p.channel.Heads())
	p.ask(now, seat, append(binary.BigEndian.AppendUint64(question, own[allRows]), 1), func(now mono.Time, r *wire.Reader) {
		s, at := &p.siblings[seat], stage(r.Byte())
		theirs, of := widest(r.Uint64(), r)
		if at&namesStuck != 0 {
			p.standIn(now, seat, r, end)
			at, *r = at-namesStuck, wire.Reader{}
		}
		finished, age := r.Len() > 0, time.Duration(r.Count(int(stale.Milliseconds())))*time.Millisecond
		if r.Byte() == 1 { // its clock may have been set, so it takes both siblings' to date what this keeper has copied
			self, _ := p.channel.Seat()
			s.expired, p.siblings[max(self, 0)].expired = end, end
			finished = end > p.startEnd && !slices.ContainsFunc(p.siblings[:], func(s sibling) bool { return s.expired != end })
		}
		var named []wire.ID
		for r.Len() > 0 {
			named = append(named, r.ID())
		}
		if finished {
			p.learnAge(end, now.Add(-age))
		}
		note := func(now mono.Time) {
			if s.alike = theirs == p.table.digest(of); s.alike && finished {
				at = pushed
			}
			if of == latestRows && slices.ContainsFunc(p.table.rows, func(row *subscriber) bool { return row.loud() && row.hash != p.table.latest(row.Device) }) {
				at = min(at, holding) // it pushes to one device of each key
			}
			if at == pushed && p.repeats(named, end) {
				at = holding
			} else if at == pushed && end > p.covered {
				p.named = named
			}
			p.noteStage(now, seat, at, end)
		}
		if theirs == own[of] {
			note(now)
			return
		}
		// Any two keepers have all subscriptions between them. So the news counts as kept only once this one has the sibling's.
		s.stage = lacking
		p.askRows(now, seat, 0, of, note)
	})
}

// repeats reports whether a sibling's pushes have named an earlier push's message in place of the news up to an end.
// Its log may have concurrent messages in another order, and an app drops a push whose ID it has had.
func (p *Pusher) repeats(named []wire.ID, end uint64) bool {
	before := max(p.covered, p.hasty)
	at := slices.IndexFunc(named, func(id wire.ID) bool {
		index := p.channel.Index(id)
		return index > 0 && index <= before
	})
	return at >= 0 && at < len(p.channel.Newest(before, end))
}

// widest returns the digest of all of a sibling's rows if that follows, and otherwise the one of each key's latest.
func widest(digest uint64, r *wire.Reader) (uint64, scope) {
	if r.Len() > 0 {
		return r.Uint64(), allRows
	}
	return digest, latestRows
}

// noteStage takes that of a sibling whose rows this keeper has.
func (p *Pusher) noteStage(now mono.Time, seat int, at stage, end uint64) {
	if at >= pushing {
		p.laggingSince = mono.Never
	}
	_, acts := p.channel.Seat()
	switch missed := end <= p.oldEnd && p.oldAt < p.startedAt; {
	case at != pushed || end <= p.covered:
	case missed && now.Sub(p.oldAt) < stale:
		p.askUnheeded(now, seat, end)
	case missed || acts || !p.informed:
		p.covered = end
	default:
		p.standBy(now, p.covered)
		p.covered = end
	}
	s := &p.siblings[seat]
	p.informed, s.copied, s.stage, s.heardAt, s.end = true, true, at, now, end
}

// askRows copies the parts of a sibling's table that differ, from one of its rows on.
func (p *Pusher) askRows(now mono.Time, seat int, from uint64, of scope, done func(mono.Time)) {
	p.table.expire(p.channel.Wall())
	question := binary.AppendUvarint([]byte{askRows}, from)
	for _, sum := range p.table.digests(of) {
		question = binary.BigEndian.AppendUint64(question, sum)
	}
	p.siblings[seat].alike = false
	p.ask(now, seat, append(question, byte(of)), func(now mono.Time, r *wire.Reader) {
		next := r.Uvarint()
		if p.TakeRows(now, r.Bytes(r.Len())); next > from {
			p.askRows(now, seat, next, of, done)
		} else {
			done(now)
		}
	})
}

// Confer answers a sibling's question.
func (p *Pusher) Confer(now mono.Time, seat int, question []byte) []byte {
	if p.unread != nil || p.idle {
		return nil
	}
	r := wire.NewReader(question)
	switch r.Byte() {
	case askRows:
		return p.differingRows(&r)
	case askUnheeded:
		return p.unheeded(now)
	case askAlerts:
		return p.answerAlerts(now, &r)
	}
	theirs, heads := r.Uint64(), r.IDs(nil, 1<<14)
	theirs, of := widest(theirs, &r)
	takesStuck := r.Byte() == 1
	p.siblings[seat].takesStuck = takesStuck
	at, alike := p.stageWith(now, heads, takesStuck), theirs == p.table.digest(of)
	answer := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{byte(at)}, p.table.digest(latestRows)), p.table.digest(allRows))
	if at == pushed && len(p.table.rows) > 0 {
		answer = binary.AppendUvarint(answer, uint64(p.age(now, p.channel.End()).Milliseconds()))
		if p.expired > 0 && p.expired == p.channel.End() {
			answer[0] = byte(holding)
			answer = append(answer, 1)
		} else {
			answer = append(answer, 0)
		}
		for _, id := range p.named {
			answer = wire.AppendID(answer, id)
		}
	}
	if takesStuck && (at == holding || at == pushing) && alike {
		switch stuck := p.stuckRows(now); {
		case len(stuck) > rowBytes:
			answer[0] = byte(holding)
		case len(stuck) > 0:
			answer = append(answer, stuck...)
			answer[0] = byte(at + namesStuck)
		}
	}
	if !alike {
		answer[0], p.siblings[seat].alike = byte(min(at, holding)), false
		p.wake(now)
	}
	return answer
}

// stageWith returns this keeper's, for its own table. A sibling that takes stuck rows need not push to all, once all have been tried.
func (p *Pusher) stageWith(now mono.Time, heads []wire.ID, takesStuck bool) stage {
	done := p.covered >= p.channel.End()
	switch _, acts := p.channel.Seat(); {
	case slices.ContainsFunc(heads, func(id wire.ID) bool { return !p.channel.Had(id) }):
		return lacking
	case p.partial || !p.channel.Informed() || p.unreached(now) && (!takesStuck || len(p.queues[mainLane]) > 0):
	case done && p.pending == 0:
		return pushed
	case done || acts:
		return pushing
	}
	return holding
}

func (p *Pusher) differingRows(r *wire.Reader) []byte {
	next, theirs := r.Count(len(p.table.rows)), [buckets]uint64{}
	for i := range theirs {
		theirs[i] = r.Uint64()
	}
	of := min(scope(r.Byte()), allRows)
	var rows []byte
	for own := p.table.digests(of); next < len(p.table.rows) && len(rows) < rowBytes; next++ {
		if row := p.table.rows[next]; own[bucketOf(row.Device)] != theirs[bucketOf(row.Device)] && (of == allRows || row.hash == p.table.latest(row.Device)) {
			rows = row.appendCopy(rows)
		}
	}
	return append(binary.AppendUvarint(nil, uint64(next%max(1, len(p.table.rows)))), rows...)
}
