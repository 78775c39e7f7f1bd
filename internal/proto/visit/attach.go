package visit

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// Attacher hands a channel's ticket to its keepers.
type Attacher struct {
	guest
	poll
	ticket   []byte
	accepted [fleet.Seats]bool
	listing  *session.Call
}

// Attach returns an attacher whose first Tick is due.
func Attach(now mono.Time, config Config, list *fleet.List, ticket fleet.Ticket) *Attacher {
	a := &Attacher{guest: newGuest(config, list), ticket: ticket.Append(nil)}
	a.tickBy(now)
	return a
}

// Cancel ends its calls.
func (a *Attacher) Cancel() {
	a.cancel(a.Sessions)
	a.Sessions.Cancel(a.listing)
}

// Tick returns the fleet's newest list once two keepers have the ticket, or a fleet.Refusal. The attacher has then ended.
func (a *Attacher) Tick(now mono.Time) (*fleet.List, error) {
	a.due = mono.Never
	count := 0
	for seat, accepted := range a.accepted {
		if accepted {
			count++
		} else if a.voters[seat].ready(now, &a.guest) {
			a.offer(now, seat)
		}
	}
	if count >= fleet.Quorum {
		a.Cancel()
		return a.list, nil
	}
	if r := a.refusal(); r != 0 {
		a.Cancel()
		return nil, r
	}
	return nil, nil
}

func (a *Attacher) offer(now mono.Time, seat int) {
	a.voters[seat].call = a.call(now, seat, kindTicket, a.ticket, func(now mono.Time, s standing, _ *wire.Reader) {
		a.voters[seat].answered(now, s)
		if a.accepted[seat] = s.refusal == 0; s.list <= a.list.Number || a.listing != nil && !a.Sessions.Failing(a.listing.To) {
			return
		}
		a.Sessions.Cancel(a.listing)
		a.listing = FetchList(now, a.Sessions, a.keepers[seat], func(now mono.Time, list *fleet.List) {
			if a.listing = nil; list != nil && list.Supersedes(a.list) {
				a.Cancel()
				*a = Attacher{guest: newGuest(a.Config, list), ticket: a.ticket}
				a.tickBy(now)
				a.Touch()
			}
		})
	})
}

// FetchList asks a keeper for its list. Done gets nil if that is not signed by the fleet which it names.
func FetchList(now mono.Time, sessions Sessions, from fleet.Keeper, done func(mono.Time, *fleet.List)) *session.Call {
	call := &session.Call{To: session.Server(from), Request: []byte{byte(kindList)}, Done: func(now mono.Time, answer []byte) {
		list, _ := fleet.ParseList(answer)
		done(now, list)
	}}
	sessions.Call(now, call)
	return call
}
