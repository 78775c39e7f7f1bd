package visit

import (
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// attachment is a channel's ticket. An owned channel's records follow it, since until a keeper has those it can neither
// tell who is a member nor show a newcomer its own role.
type attachment struct {
	ticket []byte
	papers Papers
	// questions holds each keeper's last.
	questions [fleet.Seats][]byte
}

// Attach returns the errand for the channel's ticket. Papers is nil in an open channel.
func Attach(now mono.Time, config Config, list *fleet.List, ticket fleet.Ticket, papers Papers) *Errand {
	return newErrand(now, config, list, &attachment{ticket: appendSized(nil, ticket.Append(nil)), papers: papers})
}

func (a *attachment) request(seat int) (kind, []byte) {
	if a.questions[seat] == nil {
		return kindTicket, a.ticket
	}
	return kindTicket, slices.Concat(a.ticket, a.papers.Answer(a.questions[seat]))
}

func (a *attachment) read(seat int, answer *wire.Reader) progress {
	if a.papers == nil {
		return handedOver
	}
	unsaved, took, digest, question := answer.Byte() == 1, answer.Byte() == 1, answer.Uint64(), answer.Sized()
	// They may differ for good in what the keeper has refused, or in what only the keeper has.
	if answer.Err() == nil && digest != a.papers.Digest() && (took || a.questions[seat] == nil) {
		a.questions[seat] = question
		return wantsMore
	}
	if unsaved {
		return storing
	}
	return handedOver
}

func (*attachment) outcome(_ mono.Time, _ *Errand, accepted bool, refusal fleet.Refusal) (bool, fleet.Refusal) {
	return accepted, refusal
}

// admit is the keeper's side. The ticket shows that the caller has the channel's secret, and records speak for themselves.
func admit(now mono.Time, keeper Keeper, r *wire.Reader) (fields []byte, refusal fleet.Refusal) {
	ticket, err := fleet.ParseTicket(r.Sized())
	if err != nil {
		return nil, fleet.BadToken
	}
	if refusal = keeper.Admit(ticket); refusal != 0 {
		return nil, refusal
	}
	d, refusal := keeper.Desk(ticket.Secret.Channel())
	if refusal != 0 || d.shelf.Papers() == nil {
		return nil, refusal
	}
	papers := d.shelf.Papers()
	took, _, _ := papers.TakeAnswer(now, r.Bytes(r.Len()))
	d.shelf.Touch()
	return appendSized(binary.BigEndian.AppendUint64([]byte{flag(d.shelf.StoresRecords()), flag(took)}, papers.Digest()), papers.Question(true)), 0
}
