package rpc

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// QuorumCall hands something to a channel's keepers, until two have it on disk.
type QuorumCall struct {
	channelCaller
	poll
	parcel   parcel
	accepted [fleet.Seats]bool
	listing  *session.Call
}

// parcel is what a quorum call hands over.
type parcel interface {
	request(seat int) (kind, []byte)
	// read takes an answer that has no refusal.
	read(now mono.Time, seat int, answer *wire.Reader) progress
	// outcome may overrule that of the keepers' answers so far.
	outcome(now mono.Time, e *QuorumCall, accepted bool, refusal fleet.Refusal) (bool, fleet.Refusal)
}

// progress is what one answer means for a quorum call.
type progress uint8

const (
	handedOver progress = iota
	// The keeper is asked again: at once if it wants more, and after a pause while it is storing.
	wantsMore
	storing
	// changed means that the parcel has, so that all three are asked again.
	changed
)

func newQuorumCall(now mono.Time, config Config, list *fleet.List, p parcel) *QuorumCall {
	e := &QuorumCall{channelCaller: newChannelCaller(config, list), poll: poll{since: now}, parcel: p}
	e.tickBy(now)
	return e
}

// Cancel ends its calls.
func (e *QuorumCall) Cancel() {
	e.cancel(e.Sessions)
	e.Sessions.Cancel(e.listing)
}

// Tick returns the fleet's newest list once two keepers have accepted, or a fleet.Refusal. The quorum call has then ended.
func (e *QuorumCall) Tick(now mono.Time) (*fleet.List, error) {
	e.due = mono.Never
	count := 0
	for seat, accepted := range e.accepted {
		if accepted {
			count++
		} else if e.voters[seat].ready(now, &e.channelCaller) {
			e.offer(now, seat)
		}
	}
	switch accepted, refusal := e.parcel.outcome(now, e, count >= fleet.Quorum, e.refusal()); {
	case accepted:
		e.Cancel()
		return e.list, nil
	case refusal != 0 && refusal != fleet.NoTicket: // siblings hand tickets on
		e.Cancel()
		return nil, refusal
	}
	return nil, nil
}

func (e *QuorumCall) offer(now mono.Time, seat int) {
	k, fields := e.parcel.request(seat)
	e.voters[seat].call = e.call(now, seat, k, fields, func(now mono.Time, s standing, rest *wire.Reader) {
		if e.voters[seat].answered(now, s); s.refusal == 0 {
			switch e.parcel.read(now, seat, rest) {
			case handedOver:
				e.accepted[seat] = true
			case wantsMore:
				e.voters[seat] = voter{}
			case storing:
			case changed:
				e.restart(now, e.list)
			}
		} else if amendment, ok := e.parcel.(*subscription); ok && s.refusal == fleet.NotSubscribed {
			amendment.readHeld(rest)
		}
		if s.list <= e.list.Number || e.listing != nil && !e.Sessions.Failing(e.listing.To) {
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

// List returns the one that the quorum call goes by.
func (e *QuorumCall) List() *fleet.List { return e.list }

// Follow starts over with a list, if that is a later one of the fleet.
func (e *QuorumCall) Follow(now mono.Time, list *fleet.List) {
	if list.Supersedes(e.list) {
		e.restart(now, list)
	}
}

func (e *QuorumCall) restart(now mono.Time, list *fleet.List) {
	e.Cancel()
	*e = *newQuorumCall(now, e.Config, list, e.parcel)
	e.Touch()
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
