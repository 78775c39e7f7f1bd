package past

import "kestrel.example/skein/internal/format/wire"

// Reason says why an ID was given up. It is stored with the gap, so it stays true when the member's settings change later.
type Reason uint8

const (
	// Automatic means that the node gave the ID up by itself, because of a retention limit, a disk budget, a first catch-up,
	// a start from now or GiveUpAfter. The app never agreed to lose this message, so the node tries to get it back.
	//
	// A gap with no stored reason, as in the folders of earlier releases, is Automatic too. That is the safe reading:
	// at worst the node fetches some history that the app had declined, and marks it late.
	Automatic Reason = iota
	// Declined means that other members had trimmed the ID, the node would have gone on waiting, and the app called GiveUp.
	Declined
	// Unspread means that no member seemed ever to have had the ID, whoever gave it up. Its author may still bring it.
	// It also marks a single message that a new one cites, under history that the app has declined. That brings no history with it either.
	Unspread
	// SkippedAhead means that the app chose to skip a backlog, by a call or a setting, and the ID is the top of that.
	SkippedAhead
	// Previewed means that the ID lies in such a backlog, but the app has shown it in a preview, and so wants it in the log.
	Previewed
	// Abandoned is Unspread at a keeper, if a member has said that it gave the ID up after a search.
	Abandoned
)

// Unspread reports whether r is one of the two reasons for a single message that may yet come.
func (r Reason) Unspread() bool { return r == Unspread || r == Abandoned }

// OfSkip reports whether r is one of the two reasons that a skip gives.
func (r Reason) OfSkip() bool { return r == SkippedAhead || r == Previewed }

// Reason returns why id was given up. It is meaningful only if GivenUp is true.
func (v *skipState) Reason(id wire.ID) Reason { return v.reasons[id] }

// setReason records the reason of a gap. Only those other than Automatic take room.
func (v *skipState) setReason(id wire.ID, reason Reason) {
	if reason == Automatic {
		v.AutomaticUnder = max(v.AutomaticUnder, id.Height+1)
		return
	}
	if !reason.Unspread() {
		v.DeclinedUnder = max(v.DeclinedUnder, id.Height+1)
	}
	if v.reasons == nil {
		v.reasons = map[wire.ID]Reason{}
	}
	v.reasons[id] = reason
}
