package rpc

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/push"
)

// kindAmend is kindSubscribe for a device that has subscribed before. It shows no proof and needs no role, since the caller may
// have deleted the channel or been banned. So keepers that do not know it answer fleet.Barred.
const kindAmend kind = 20

// staleFor is how long a keeper that is cut off goes on pushing by the table that it has.
const staleFor = 4 * time.Second

// slowCall is from when a call says how long it has waited.
const slowCall = 2 * time.Second

// Manner is how a subscription is handed over.
type Manner uint8

const (
	// Fresh is for one that two keepers must have.
	Fresh Manner = iota
	// Replacing is Fresh, and then waits until the third cannot push to the former endpoint.
	Replacing
	// Amending changes one that a single keeper may have. It fails with fleet.Barred if no keeper knows the call.
	Amending
	// Guessing is Amending for one that the device knows nothing of.
	Guessing
)

type subscription struct {
	*push.Subscription
	manner Manner
	rider  push.Rider
	// It was first offered at beganAt. AcceptedAt is since when two keepers have it, or mono.Never.
	beganAt, acceptedAt mono.Time
	// margin is added to the wait that it states. It grows with each try that comes too late again, so that a slow line ends the call too.
	margin time.Duration
	// held is the latest of the device's words that keepers have shown, in place of the one that it amends.
	held push.Subscription
}

// Subscribe returns the quorum call for a subscription. It changes the serial if a keeper names another.
// The rider's Waited is the time since the app made its call.
func Subscribe(now mono.Time, config Config, list *fleet.List, s *push.Subscription, manner Manner, rider push.Rider) *QuorumCall {
	if manner >= Amending {
		config.Outside, config.Secret = config.channelID(), wire.Secret{}
	}
	beganAt := now.Add(-rider.Waited)
	rider.Waited = 0
	return newQuorumCall(now, config, list, &subscription{Subscription: s, manner: manner, rider: rider, beganAt: beganAt, acceptedAt: mono.Never})
}

// Known returns the highest heads that the member's log would have without its unsent messages. Keepers would wait for those in vain.
func (v *Client) Known(unsent func(wire.ID) *wire.Message) []wire.ID {
	var known []wire.ID
	for left := slices.Clone(v.member.Heads()); len(left) > 0 && len(known) < push.MaxKnown; {
		top := left[len(left)-1]
		left = left[:len(left)-1]
		m := unsent(top)
		if m == nil {
			known = append(known, top)
			continue
		}
		left = append(left, m.Deps...)
		slices.SortFunc(left, wire.ID.Compare)
		left = slices.Compact(left)
	}
	slices.Reverse(known)
	return known
}

// Stuck reports whether the keepers do not take a subscription for now.
func (e *QuorumCall) Stuck() bool { return e.stuck }

// Unticketed reports whether the keepers have been answering that they do not have the channel.
func (e *QuorumCall) Unticketed() bool { return e.stuck && e.count(fleet.NoTicket) >= fleet.Quorum }

// Recalled returns the marked target that the keepers have in place of the one that was to be amended, if they have one.
// It is the latest that two of them know, so the device has not replaced it.
func (e *QuorumCall) Recalled() (push.Target, bool) {
	s, ok := e.parcel.(*subscription)
	if !ok || slices.Contains(e.accepted[:], true) || e.count(fleet.NotSubscribed) < fleet.Quorum {
		return push.Target{}, false
	}
	return s.held.Target, s.held.Endpoint != ""
}

// readHeld takes the rest of an answer that says fleet.NotSubscribed.
func (s *subscription) readHeld(answer *wire.Reader) {
	answer.Uvarint()
	if held := push.ParseHeld(answer); held.Serial > s.held.Serial {
		s.held = held
	}
}

func (s *subscription) request(int) (kind, []byte) {
	if s.manner >= Amending {
		return kindAmend, s.rider.Append(s.Append(nil))
	}
	return kindSubscribe, s.rider.Append(s.Append(nil))
}

func (s *subscription) read(now mono.Time, _ int, answer *wire.Reader) progress {
	serial, reach := answer.Uvarint(), time.Duration(optional(answer))*time.Millisecond
	switch waited := min(now.Sub(s.beganAt), time.Hour); {
	case serial != 0:
		s.redate(serial, waited)
	case reach != 0 && waited-reach >= slowCall: // a fast clock has hidden the wait from the keeper
		s.rider.Waited = waited + s.margin
		s.margin = 2*s.margin + slowCall
	default:
		return handedOver
	}
	s.acceptedAt = mono.Never
	return changed
}

// redate takes the serial that a keeper names. The keeper cannot tell a slow call from a wrong clock, so a slow one
// tries once more with the time at which it began, by that keeper's clock. If another device of its key has subscribed
// since, the serial must be later than that one's, and only the rider says from when pushes are owed.
func (s *subscription) redate(serial uint64, waited time.Duration) {
	s.Serial = serial
	if waited < slowCall {
		return
	}
	if s.rider.Waited == 0 && s.manner < Amending {
		s.Serial -= min(s.Serial-1, uint64(waited.Milliseconds()))
	}
	s.rider.Waited = waited
}

func (d *Handler) answerSubscriber(request session.Request) func(push.Answer) {
	return func(a push.Answer) {
		head := standing{refusal: a.Refusal, list: d.keeper.List().Number}.append(nil)
		request.Answer(a.Append(head))
	}
}

// count returns how many keepers' last answer was one of some refusals.
func (p *poll) count(refusals ...fleet.Refusal) (count int) {
	for _, v := range p.voters {
		if slices.Contains(refusals, v.refusal) {
			count++
		}
	}
	return count
}

func (s *subscription) outcome(now mono.Time, e *QuorumCall, accepted bool, refusal fleet.Refusal) (bool, fleet.Refusal) {
	e.judge(now, &e.channelCaller)
	first := e.voters[0]
	switch {
	case accepted && s.manner == Replacing:
		s.acceptedAt = min(s.acceptedAt, now)
		e.tickBy(s.acceptedAt.Add(staleFor))
		return !slices.Contains(e.accepted[:], false) || now.Sub(s.acceptedAt) >= staleFor, 0
	case accepted: // but the first seat pushes, and would go by its old table until it heard from the others
		return e.stuck || first.call == nil || first.refusal != 0 || e.failing(0), 0
	case s.manner >= Amending && e.count(fleet.TooManyDevices, fleet.NotUnderstood) < fleet.Quorum:
		return s.amended(e)
	case e.stuck && e.count(fleet.Barred) > 0 && !slices.Contains(e.accepted[:], true):
		return false, fleet.Barred
	case refusal == fleet.BadEndpoint && s.Endpoint == "": // they have no gateway
		return true, 0
	case refusal == fleet.Broken: // disks get mended
		return false, 0
	}
	return false, refusal
}

// amended is the outcome of an amendment that fewer than two keepers have taken. One that has tells its siblings.
func (s *subscription) amended(e *QuorumCall) (bool, fleet.Refusal) {
	needed, old, done := fleet.Seats, e.count(fleet.Barred), e.count(fleet.NotSubscribed, fleet.NoTicket)
	if _, recalled := e.Recalled(); recalled || s.manner == Guessing {
		needed = fleet.Quorum
	}
	if slices.Contains(e.accepted[:], true) {
		done++
	}
	if done == 0 && old >= needed {
		return false, fleet.Barred
	}
	return done+old >= needed, 0
}
