package rpc

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// A kept message is on two of the three keepers, so the heads of any two cover it. A look asks all three for their heads, and
// ends once the log on disk has all those of two that answered under one view.

const (
	// maxRounds is how many looks run at once. Further ones share the next.
	maxRounds = 4
	// glanceDelay is how long a look that nobody waits for lets a call of Sync catch up with it, and share its packet.
	glanceDelay = 20 * time.Millisecond
)

// Round numbers the looks, from 1.
type Round uint64

type looking struct {
	// rounds holds the looks under way, oldest first. All up to begun have begun.
	rounds []*round
	begun  Round
	// If wanted is true, another begins at wantedAt. Pressing makes it urgent.
	wanted, pressing bool
	wantedAt         mono.Time
	// current is true from the end of a look until the member loses touch. Looks up to outdated are from before that.
	current  bool
	outdated Round
}

type round struct {
	poll
	debt debtor
	// urgent is true if a call of Sync, or a wake, has asked for it.
	urgent bool
	// needsList is true once a keeper has taken its hint for one at other heads.
	needsList bool
	// heads holds those of each keeper, up to the highest that the log on disk lacks.
	heads   [fleet.Seats][]wire.ID
	records records
	// late asks for what the member has given up.
	late   inquiry
	refill refill
	later  laterLook
}

// Look begins a look, and returns its number.
func (v *Client) Look(now mono.Time) Round {
	v.urgent, v.pressing = true, true
	v.noteSync(now)
	v.want(now)
	return v.begun + 1
}

// LostTouch says that the member may have missed messages. It looks again.
func (v *Client) LostTouch(now mono.Time) {
	v.current, v.summoned, v.outdated = false, false, v.begun
	v.want(now.Add(glanceDelay))
}

// CatchUp begins a look for a member of the mesh that has fallen behind.
func (v *Client) CatchUp(now mono.Time) { v.want(now) }

func (v *Client) want(at mono.Time) {
	if v.wanted && v.wantedAt <= at && v.turn.errand != 0 && v.lookErrand() >= v.turn.errand {
		return // it is ticked when its turn comes
	}
	if !v.wanted || at < v.wantedAt {
		v.wanted, v.wantedAt = true, at
	}
	v.Changed(at)
}

// Current reports whether a look has ended since the member last lost touch, and a keeper tells it of what is new.
func (v *Client) Current() bool { return v.current }

// Owed returns the keepers' heads that the oldest look waits for. It may be called on nil.
func (v *Client) Owed() []wire.ID {
	if v == nil || len(v.rounds) == 0 {
		return nil
	}
	return slices.Concat(v.rounds[0].heads[:]...)
}

// LooksInVain reports whether the keepers cannot end a look for now.
func (v *Client) LooksInVain() bool { return len(v.rounds) > 0 && v.rounds[0].stuck }

// restartLooks replaces the looks under way by one that has yet to begin.
func (v *Client) restartLooks(now mono.Time) {
	for _, r := range v.rounds {
		r.cancel(v.Sessions)
		r.late.cancel(v.Sessions)
		v.wanted = true
	}
	v.rounds, v.wantedAt = nil, now.Add(glanceDelay)
}

func (v *Client) tickLooks(now mono.Time) {
	v.endLooks(now)
	switch {
	case !v.wanted || len(v.rounds) == maxRounds:
	case now < v.wantedAt:
		v.tickBy(v.wantedAt)
	case v.takeTurn(now, v.lookErrand()):
		v.wanted, v.begun, v.inVain = false, v.begun+1, 0
		v.rounds = append(v.rounds, &round{poll: poll{since: now}, debt: v.newDebtor(v.begun), urgent: v.pressing, late: v.askForPassed(), later: beginLaterLook(v.Previewed)})
		v.pressing, v.doubts = false, maxDoubts
		v.forgetUnkept()
	}
	for _, r := range v.rounds {
		agreed := r.answered()
		if agreed && v.reader.Hopeful() || r.queued && !v.urgent { // Sync turns to neighbours in time
			r.since = now
		}
		for seat := range r.voters {
			// Newer heads would only make the look longer. But those that it has may have been lost with their keeper.
			if agreed && r.voters[seat].view != (fleet.View{}) && now.Sub(r.since) < patience {
				v.tickBy(r.since.Add(patience))
			} else if v.spares(r, seat) {
				r.voters[seat].pass(now)
			} else if r.voters[seat].ready(now, &v.channelCaller) {
				v.askHeads(now, r, seat)
			}
		}
		v.inquire(now, &r.late)
		r.judge(now, &v.channelCaller)
	}
}

// spares reports whether a keeper is not to be asked again for now. If it alone has answered, that cannot end the look.
// While the others are silent, the latest look still asks it for news.
func (v *Client) spares(r *round, seat int) bool {
	alone := r.voters[seat].view != (fleet.View{}) && r.replies() == 1
	return alone && (r.willing(&v.channelCaller) >= fleet.Quorum || r != v.rounds[len(v.rounds)-1])
}

// endLooks ends the latest look that can, and with it the earlier ones.
func (v *Client) endLooks(now mono.Time) {
	for i, r := range slices.Backward(v.rounds) {
		for seat := range r.heads {
			for heads := &r.heads[seat]; len(*heads) > 0 && v.member.Settled((*heads)[len(*heads)-1]); {
				*heads = (*heads)[:len(*heads)-1]
			}
		}
		a, b, ok := r.agreed(func(seat int) bool { return len(r.heads[seat]) == 0 && r.records[seat] == 0 && !v.unshown[seat] })
		seats, turn := [...]int{a, b}, Round(v.Self[0])+r.debt.number
		if !ok || !v.hasLate(now, &r.late) || !v.refilled(now, r, seats[turn%2], seats[(turn+1)%2]) {
			continue
		}
		for _, over := range v.rounds[:i+1] {
			over.cancel(v.Sessions)
			over.late.cancel(v.Sessions)
		}
		r.later.end(a, b)
		v.beginGiving(now, r.debt, r.voters[a].view)
		v.reportFetch(now)
		if v.rounds = v.rounds[i+1:]; !v.current && r.debt.number > v.outdated {
			v.current = true
			v.startWatching(now, a, b)
		}
		v.forgetUnawaited()
		return
	}
}

func (v *Client) askHeads(now mono.Time, r *round, seat int) {
	known := v.holes[seat]
	fields, answered := v.signLook(known.lookFields())
	var own hintedHeads
	if !r.needsList {
		own = hintAt(v.member.Heads())
	}
	r.voters[seat].call = v.ask(now, seat, kindLook, own.appendHint(fields), func(now mono.Time, s standing, rest *wire.Reader) {
		heads, named := own.read(rest)
		if !named {
			r.voters[seat].call, r.needsList = nil, true
			return
		}
		if s.refusal == 0 && rest.Err() != nil {
			s.refusal = fleet.Broken
		}
		if v.queued(now, seat) && !v.urgent {
			r.voters[seat].pause = max(r.voters[seat].pause, busyPause/2)
		}
		if r.voters[seat].answered(now, s); s.refusal == 0 {
			r.heads[seat] = slices.Clone(heads)
			r.debt.heads = slices.DeleteFunc(r.debt.heads, func(id wire.ID) bool { return among(heads, id) })
			v.noteContact(seat, heads)
			v.reader.Named(now, v.keepers[seat], heads)
			answered(heads)
			summons := readSummons(rest)
			r.records[seat] = summons.Records
			v.heed(seat, summons)
			v.heardOfLoans(seat, summons.Loans)
			v.noticed[seat] = summons.Appeals
			v.heardHoles(seat, known.updated(rest))
			r.heads[seat] = v.setHolesAside(seat, r.heads[seat])
			r.later.named[seat] = r.heads[seat]
		}
	})
	r.voters[seat].call.Early += own.room()
	if r.voters[seat].call.Urgent = r.urgent; v.member.RecordSync() != nil {
		r.voters[seat].call.Early += ownedSummons
	}
}
