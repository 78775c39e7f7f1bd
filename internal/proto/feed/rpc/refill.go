package rpc

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// A member may have given up history that the keepers have. Once a look has all the news, the member asks for that history,
// one small page at a time, for as long as it stays awake. A long bundle comes in parts, which are stored, so that short wakes
// on a thin line add up. What two keepers lack is a reason to link to other members.

const (
	// An app may sleep as soon as Sync returns, so a look waits for the refill: for refillTime, and on a slow line until
	// refillBytes have come, but never for longer than refillLimit.
	refillTime, refillBytes, refillLimit = 300 * time.Millisecond, 64 << 10, 2 * time.Second
	// refillAncestors is how many bundles a page may have beside the gaps.
	refillAncestors = 7
)

// refilling is the state of the refill in one wake.
type refilling struct {
	// refillSeats holds the keepers that are yet to say that they lack the gaps. The refill runs while it is not empty.
	refillSeats []int
	refillCall  *session.Call // or nil
	// refillAsked holds the gaps of the last request. RefillTaking is true while its answer is verified.
	refillAsked  []wire.ID
	refillTaking bool
	// refillPassed counts the lowest gaps that the first of refillSeats lacks. It matters if they are too many for one request.
	refillPassed int
	// refillPage is the size of the next page, and refillBrought the sum of all pages so far.
	refillPage, refillBrought int
	// refillRefused is true if a keeper has refused or been busy, so that it may have the gaps after all.
	refillRefused bool
	// unrefilled is a digest of the gaps that two keepers lack, or 0.
	unrefilled uint64
}

// refill is one look's wait for the refill.
type refill struct {
	since mono.Time
	// brought is what refillBrought was then.
	brought int
}

func (v *Client) stopRefilling() {
	if v.refillCall != nil {
		v.Sessions.Cancel(v.refillCall)
	}
	v.refilling = refilling{}
}

// refilled starts the refill for a look that has all the news from two keepers, and reports whether that look may end.
func (v *Client) refilled(now mono.Time, r *round, first, second int) bool {
	if v.Refills == nil {
		return true
	}
	if r.refill.since == 0 {
		r.refill = refill{now, v.refillBrought}
		if len(v.refillSeats) == 0 {
			v.refillSeats, v.refillRefused = []int{first, second}, false
		}
	}
	v.continueRefill(now)
	waited, brought := now.Sub(r.refill.since), v.refillBrought-r.refill.brought
	if len(v.refillSeats) == 0 || waited >= refillLimit {
		return true
	}
	v.tickBy(r.refill.since.Add(refillLimit))
	return waited >= refillTime && brought >= refillBytes
}

// tickRefill goes on with the refill after its look has ended. It leaves the line to a later look and its news.
func (v *Client) tickRefill(now mono.Time) {
	if len(v.rounds) == 0 && !v.Pulling() {
		v.continueRefill(now)
	}
}

// continueRefill asks for the next page, once all that the last one brought is on disk. Only then are the next gaps known.
func (v *Client) continueRefill(now mono.Time) {
	unsynced := func(id wire.ID) bool { return v.member.Holds(id) && !v.member.OnDisk(id) }
	if len(v.refillSeats) == 0 || v.refillCall != nil || v.refillTaking || slices.ContainsFunc(v.refillAsked, unsynced) {
		return
	}
	passed := v.member.Passed()
	gaps := slices.SortedFunc(slices.Values(append(v.Refills(), passed[:max(0, len(passed)-maxNamed)]...)), wire.ID.Compare)
	if v.refillPassed >= len(gaps) {
		v.refillSeats, v.refillPassed = v.refillSeats[1:], 0
	}
	if len(gaps) == 0 || len(v.refillSeats) == 0 {
		v.endRefill(gaps)
		return
	}
	v.refillAsked = gaps[v.refillPassed:min(len(gaps), v.refillPassed+maxNamed)]
	v.askRefill(now, v.refillSeats[0])
}

// endRefill takes the gaps that the keepers have not supplied.
func (v *Client) endRefill(gaps []wire.ID) {
	v.refillSeats, v.refillAsked, v.unrefilled = nil, nil, 0
	if v.refillRefused { // the next look asks again
		return
	}
	for _, id := range gaps {
		v.unrefilled += id.Prefix()
	}
	v.noteThin(func(t *folder.Thin) { t.Refill = folder.Part{} })
}

func (v *Client) askRefill(now mono.Time, seat int) {
	stored := v.member.Thin().Refill
	v.refillPage = cmp.Or(v.refillPage, longBundle)
	request := fetch{
		named: v.refillAsked, low: wire.MaxHeight, ancestors: refillAncestors,
		longest: v.refillPage, begun: stored.ID, had: len(stored.Start()),
	}
	v.refillCall = v.ask(now, seat, kindFetch, request.append(nil), func(then mono.Time, s standing, rest *wire.Reader) {
		v.refillCall, v.refillBrought = nil, v.refillBrought+rest.Len()
		v.resizeRefillPage(then.Sub(now), rest.Len())
		raws, progressed := v.readRefill(s, rest)
		if progressed && len(raws) == 0 {
			return
		}
		asked := v.refillAsked
		v.refillTaking = true
		v.member.TakeBranch(v.keepers[seat].Key, raws, asked, func(now mono.Time) {
			if v.refillTaking && !slices.ContainsFunc(asked, v.member.Holds) {
				v.refillPassed += len(asked)
			}
			v.refillTaking = false
			v.Changed(now)
		})
	})
}

// resizeRefillPage keeps a page short enough to arrive within a brief wake, given how long the last one took for so many bytes.
func (v *Client) resizeRefillPage(took time.Duration, bytes int) {
	if took >= slowPage+v.Sessions.Trip() {
		v.refillPage = max(v.refillPage/2, longBundle)
	} else if took < slowPage/2+v.Sessions.Trip() {
		v.refillPage = min(max(v.refillPage, 2*bytes), wire.MaxBundle)
	}
}

// readRefill returns the whole bundles in an answer. If it holds a further part of a long one instead, that is stored, and progressed is true.
func (v *Client) readRefill(s standing, rest *wire.Reader) (raws [][]byte, progressed bool) {
	ahead := *rest
	if form := ahead.Byte(); s.refusal != 0 || form != pageLong {
		v.refillRefused = v.refillRefused || s.refusal != 0 || form == pageBusy
		raws, _ = v.readNamed(s, rest)
		return raws, false
	}
	next := readPart(&ahead)
	if ahead.Err() != nil {
		return nil, false
	}
	var had []byte
	stored := v.member.Thin().Refill
	if stored.ID == next.id {
		had = stored.Start()
	}
	grown := next.after(had)
	if len(grown) == next.length {
		v.noteThin(func(t *folder.Thin) { t.Refill = folder.Part{} })
		return [][]byte{grown}, false
	}
	v.noteThin(func(t *folder.Thin) { t.Refill = folder.PartOf(next.id, grown) })
	return nil, len(grown) != len(had)
}
