package rpc

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// A phone may never be awake for longer than a Sync takes, and may be the last to hold a message. So once it has all that
// the keepers named, it deposits the heads that they did not name, whoever wrote them. A look counts as ended only when
// those, the holes that it can fill and the member's own earlier messages are with two keepers, or that has got stuck or has taken longestGift.

const longestGift = 10 * time.Second

type giving struct {
	// surplus holds the heads that are yet to be deposited, and deposited those that need not be again.
	surplus, deposited []wire.ID
	// depositedIn is the view for which that holds. Under another, the keepers may have lost them.
	depositedIn fleet.View
	// debtors holds the looks that have brought all, oldest first. All up to ended have given all too.
	debtors []debtor
	ended   Round
}

type debtor struct {
	number Round
	// heads holds the member's from when the look began that no keeper has named. Written is the height of its last unkept message then.
	heads   []wire.ID
	written uint64
	until   mono.Time
}

func (v *Client) newDebtor(number Round) debtor {
	return debtor{number: number, heads: slices.Clone(v.member.Heads()), written: v.lastUnkept()}
}

func among(sorted []wire.ID, id wire.ID) bool {
	_, found := slices.BinarySearchFunc(sorted, id, wire.ID.Compare)
	return found
}

// topOf returns the height of the last of some ascending IDs, or 0.
func topOf(ids []wire.ID) uint64 {
	if len(ids) == 0 {
		return 0
	}
	return ids[len(ids)-1].Height
}

// beginGiving leaves out what is a head no more: a keeper has what follows it, or a later look finds that.
func (v *Client) beginGiving(now mono.Time, d debtor, view fleet.View) {
	if view != v.depositedIn {
		v.deposited, v.depositedIn = nil, view
	}
	heads := v.member.Heads()
	v.deposited = slices.DeleteFunc(v.deposited, func(id wire.ID) bool { return !among(heads, id) })
	v.surplus = slices.DeleteFunc(d.heads, func(id wire.ID) bool { return !among(heads, id) || slices.Contains(v.deposited, id) })
	v.trimmed = 0
	for _, id := range v.surplus {
		if v.member.Bundle(id) == nil {
			v.trimmed += id.Prefix()
		}
	}
	d.heads, d.until = nil, now.Add(longestGift)
	v.debtors = append(v.debtors, d)
}

// nextSurplus returns one head to deposit, or none.
func (v *Client) nextSurplus() []*wire.Bundle {
	for ; len(v.surplus) > 0; v.surplus = v.surplus[1:] {
		if id := v.surplus[0]; slices.Contains(v.deposited, id) {
			continue
		} else if b := v.member.Bundle(id); b != nil {
			return []*wire.Bundle{b}
		}
	}
	return nil
}

func (v *Client) tickGiving(now mono.Time) {
	for ; len(v.debtors) > 0; v.debtors = v.debtors[1:] {
		first, d := v.debtors[0], v.deposit
		gives := d != nil && !d.stuck && (len(v.surplus) > 0 || d.messages[0].ID.Height <= first.written)
		if (gives || v.fill != nil && !v.fill.stuck || v.deals(now)) && now < first.until {
			v.tickBy(first.until)
			return
		}
		v.ended = first.number
	}
}

// Giving reports whether a look waits only for deposits.
func (v *Client) Giving() bool { return len(v.debtors) > 0 }

// Ended reports whether the log on disk has all that was kept before that look began, and the member has given what it could.
func (v *Client) Ended(r Round) bool { return r != 0 && r <= v.ended }
