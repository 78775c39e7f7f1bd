package visit

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// Errand hands something to a channel's keepers, until two have it on disk.
type Errand struct {
	guest
	poll
	kind     kind
	fields   []byte
	accepted [fleet.Seats]bool
	listing  *session.Call
}

func newErrand(now mono.Time, config Config, list *fleet.List, k kind, fields []byte) *Errand {
	e := &Errand{guest: newGuest(config, list), kind: k, fields: fields}
	e.tickBy(now)
	return e
}

// Attach returns the errand for the channel's ticket.
func Attach(now mono.Time, config Config, list *fleet.List, ticket fleet.Ticket) *Errand {
	return newErrand(now, config, list, kindTicket, ticket.Append(nil))
}

// Subscribe returns the errand for an encoded push.Subscription.
func Subscribe(now mono.Time, config Config, list *fleet.List, subscription []byte) *Errand {
	return newErrand(now, config, list, kindSubscribe, subscription)
}

// Cancel ends its calls.
func (e *Errand) Cancel() {
	e.cancel(e.Sessions)
	e.Sessions.Cancel(e.listing)
}

// Tick returns the fleet's newest list once two keepers have accepted, or a fleet.Refusal. The errand has then ended.
func (e *Errand) Tick(now mono.Time) (*fleet.List, error) {
	e.due = mono.Never
	count := 0
	for seat, accepted := range e.accepted {
		if accepted {
			count++
		} else if e.voters[seat].ready(now, &e.guest) {
			e.offer(now, seat)
		}
	}
	if count >= fleet.Quorum {
		e.Cancel()
		return e.list, nil
	}
	if r := e.refusal(); r != 0 && r != fleet.NoTicket { // siblings hand tickets on
		e.Cancel()
		return nil, r
	}
	return nil, nil
}

func (e *Errand) offer(now mono.Time, seat int) {
	e.voters[seat].call = e.call(now, seat, e.kind, e.fields, func(now mono.Time, s standing, _ *wire.Reader) {
		e.voters[seat].answered(now, s)
		if e.accepted[seat] = s.refusal == 0; s.list <= e.list.Number || e.listing != nil && !e.Sessions.Failing(e.listing.To) {
			return
		}
		e.Sessions.Cancel(e.listing)
		e.listing = FetchList(now, e.Sessions, e.keepers[seat], func(now mono.Time, list *fleet.List) {
			if e.listing = nil; list != nil {
				e.Follow(now, list)
			}
		})
	})
}

// List returns the one that the errand goes by.
func (e *Errand) List() *fleet.List { return e.list }

// Follow starts over with a list, if that is a later one of the fleet.
func (e *Errand) Follow(now mono.Time, list *fleet.List) {
	if list.Supersedes(e.list) {
		e.Cancel()
		*e = *newErrand(now, e.Config, list, e.kind, e.fields)
		e.Touch()
	}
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
