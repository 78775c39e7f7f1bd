package rpc

import (
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// attachment is a channel's ticket. An owned channel's records follow it, since until a keeper has those it can neither
// tell who is a member nor show a newcomer its own role.
type attachment struct {
	ticket     []byte
	recordSync RecordSync
	// questions holds each keeper's last.
	questions [fleet.Seats][]byte
}

// Attach returns the quorum call for the channel's ticket. RecordSync is nil in an open channel.
func Attach(now mono.Time, config Config, list *fleet.List, ticket fleet.Ticket, recordSync RecordSync) *QuorumCall {
	return newQuorumCall(now, config, list, &attachment{ticket: appendSized(nil, ticket.Append(nil)), recordSync: recordSync})
}

func (a *attachment) request(seat int) (kind, []byte) {
	if a.questions[seat] == nil {
		return kindTicket, a.ticket
	}
	return kindTicket, slices.Concat(a.ticket, a.recordSync.Answer(a.questions[seat]))
}

func (a *attachment) read(_ mono.Time, seat int, answer *wire.Reader) progress {
	if a.recordSync == nil {
		return handedOver
	}
	unsaved, more, digest, question := answer.Byte() == 1, answer.Byte() == 1, answer.Uint64(), answer.Sized()
	// They may differ for good in what the keeper has refused, or in what only the keeper has.
	first := a.questions[seat] == nil
	if a.questions[seat] = question; answer.Err() == nil && digest != a.recordSync.Digest() && (more || first) {
		return wantsMore
	}
	if unsaved {
		return storing
	}
	return handedOver
}

func (*attachment) outcome(_ mono.Time, _ *QuorumCall, accepted bool, refusal fleet.Refusal) (bool, fleet.Refusal) {
	return accepted, refusal
}

// probe asks whether a fleet has the channel, and tells it no secret.
type probe struct{ until mono.Time }

// Probe returns the quorum call for that. It ends with fleet.BadToken if the fleet still lacks the channel after a wait.
func Probe(now mono.Time, config Config, list *fleet.List, wait time.Duration) *QuorumCall {
	return newQuorumCall(now, config, list, probe{now.Add(wait)})
}

func (probe) request(int) (kind, []byte) { return kindLook, nil }

func (probe) read(mono.Time, int, *wire.Reader) progress { return handedOver }

func (p probe) outcome(now mono.Time, e *QuorumCall, _ bool, refusal fleet.Refusal) (bool, fleet.Refusal) {
	has := func(v voter) bool { return v.refusal == fleet.Opening || v.refusal == fleet.Barred }
	switch {
	case slices.Contains(e.accepted[:], true) || slices.ContainsFunc(e.voters[:], has):
		return true, 0
	case refusal != fleet.NoTicket:
	case now >= p.until:
		return false, fleet.BadToken
	default:
		e.tickBy(p.until)
	}
	return false, refusal
}

// notice is some records, as an answer.
type notice []byte

// Notify returns the quorum call that hands a fleet just those.
func Notify(now mono.Time, config Config, list *fleet.List, records []byte) *QuorumCall {
	return newQuorumCall(now, config, list, notice(records))
}

func (n notice) request(int) (kind, []byte) { return kindRecords, appendSized([]byte{0}, n) }

func (notice) read(_ mono.Time, _ int, answer *wire.Reader) progress {
	if answer.Byte() == 1 {
		return storing
	}
	return handedOver
}

func (notice) outcome(_ mono.Time, _ *QuorumCall, accepted bool, refusal fleet.Refusal) (bool, fleet.Refusal) {
	return accepted, refusal
}

// admit is the keeper's side. The ticket shows that the caller has the channel's secret, and records speak for themselves.
// A keeper cannot judge a caller before it has the channel, so the first ticket opens that.
func admit(now mono.Time, keeper Keeper, from wire.Key, r *wire.Reader) (fields []byte, refusal fleet.Refusal) {
	ticket, err := fleet.ParseTicket(r.Sized())
	if err != nil {
		return nil, fleet.BadToken
	}
	d, refusal := keeper.Handler(ticket.Secret.Channel())
	switch {
	case refusal == fleet.NoTicket || refusal == 0 && d.backend.RecordSync() == nil:
		return nil, keeper.Admit(ticket)
	case refusal != 0:
		return nil, refusal
	case ticket.Owner != d.backend.RecordSync().Owner(): // the secret does not prove the owner, so an earlier caller may have named another
		return nil, fleet.Barred
	}
	recordSync, gift := d.backend.RecordSync(), r.Bytes(r.Len())
	question, more := takeGift(now, recordSync, gift)
	d.backend.Touch()
	digest := recordSync.Digest()
	switch {
	case recordSync.CheckAttacher(from) == nil:
		refusal = keeper.Admit(ticket)
	case more || len(gift) == 0: // its records may yet show that it is a moderator
		digest = 0
	default:
		refusal = fleet.Barred
	}
	if refusal != 0 {
		return nil, refusal
	}
	return appendSized(binary.BigEndian.AppendUint64([]byte{flag(d.backend.StoresRecords()), flag(more)}, digest), question), 0
}
