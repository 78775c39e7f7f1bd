package rpc

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// A keeper that may lack a ban neither serves an owned channel nor links in it, so no search finds what it holds. A member
// therefore asks the keepers before it reports an ID missing. The answer has only IDs that the member has named.

// withheldEvery is the least time between two such questions.
const withheldEvery = 4 * time.Second

// Searches is the part of a history.History that heeds those answers.
type Searches interface {
	Unfound(limit int) []wire.ID
	Withheld(now mono.Time, ids []wire.ID)
}

type withholding struct {
	withheldAt    mono.Time
	withheldCalls [fleet.Seats]*session.Call
}

// AskWhatIsWithheld must follow each step of the searches.
func (v *Client) AskWhatIsWithheld(now mono.Time, searches Searches) {
	if !v.awake || now < v.withheldAt || v.member.RecordSync() == nil {
		return
	}
	v.stopAskingForWithheld()
	ids := searches.Unfound(maxNamed)
	if len(ids) == 0 {
		return
	}
	v.withheldAt = now.Add(withheldEvery)
	for seat := range v.withheldCalls {
		v.withheldCalls[seat] = v.ask(now, seat, kindWithheld, wire.AppendIDs(nil, ids), func(now mono.Time, s standing, rest *wire.Reader) {
			if held := rest.IDs(nil, maxNamed); s.refusal == 0 && rest.Err() == nil {
				searches.Withheld(now, held)
			}
		})
	}
	v.tickWithheld(now)
}

// tickWithheld has the calls to silent keepers ended, though the searches may be over by then.
func (v *Client) tickWithheld(now mono.Time) {
	if now < v.withheldAt {
		v.tickBy(v.withheldAt)
	}
}

func (v *Client) stopAskingForWithheld() {
	for _, call := range v.withheldCalls {
		v.Sessions.Cancel(call)
	}
	v.withholding = withholding{}
}

// tellWithheld answers that question. A keeper that serves the client withholds nothing.
func (d *Handler) tellWithheld(request session.Request, r *wire.Reader) fleet.Refusal {
	_, refusal := d.backend.Standing(request.From())
	if refusal != 0 && refusal != fleet.Opening {
		return refusal
	}
	ids := r.IDs(nil, maxNamed)
	if r.Err() != nil {
		return fleet.NotUnderstood
	}
	held := slices.DeleteFunc(ids, func(id wire.ID) bool { return refusal == 0 || !d.backend.Holds(id) || d.backend.Bundle(id) == nil })
	request.Answer(wire.AppendIDs(standing{list: d.keeper.List().Number}.append(nil), held))
	return 0
}
