package visit

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// Pages come from the keepers, and from helpers once a keeper has said that it is busy. A helper only saves time: what a
// look waits for is named by the keepers, and every bundle is verified.

const (
	// maxHelpers is how many a visitor uses at once, and helperPulls how many pages each has on their way.
	maxHelpers, helperPulls = 6, 2
	// A helper is dropped after slowHelper without its page, or after maxStalls empty ones.
	slowHelper, maxStalls = 2 * time.Second, 4
	// A source that is busy rests for shortRest. A keeper rests for longRest unless the app waits in Sync.
	shortRest, longRest = 200 * time.Millisecond, 1500 * time.Millisecond
	// referGap is the least time between two requests for helpers.
	referGap = 300 * time.Millisecond
)

// source is a keeper or a helper.
type source struct {
	fleet.Keeper
	helper bool
	// busy is true if a keeper's last answer said so.
	busy      bool
	restUntil mono.Time
	// pulls counts its pages that are on their way, and stalls its last answers that had nothing.
	pulls, stalls int

	// heads holds those that a keeper last named, and tried the IDs that keepers have been asked for since.
	heads []wire.ID
	tried map[wire.ID]bool
}

func topOf(heads []wire.ID) uint64 {
	if len(heads) == 0 {
		return 0
	}
	return heads[len(heads)-1].Height
}

// helped is the state of a visitor that has found a keeper busy.
type helped struct {
	helpers  []*source
	referral *session.Call
	referAt  mono.Time
	referee  int
	// seenAs is its address as the last busy keeper saw it. Symmetric is true if two have differed.
	seenAs    netip.AddrPort
	symmetric bool
}

func (v *Visitor) lost(s *source) bool { return v.Sessions.Failing(session.Server(s.Keeper)) }

// unhelped reports whether two passes have left something lacking, so that the rest is for the keepers.
func (v *Visitor) unhelped() bool { return v.depth > firstDepth*deepening }

// sourceFor returns who is to send a page that ends at a height, or nil. Hope is false if no keeper's log reaches that far.
// The keepers take turns. One that was busy gets a single page, and only if no helper has room.
func (v *Visitor) sourceFor(now mono.Time, below uint64) (found *source, hope bool) {
	ready := func(s *source, most int) bool {
		if now < s.restUntil {
			v.tickBy(s.restUntil)
		}
		return now >= s.restUntil && s.pulls < most
	}
	for i := range fleet.Seats {
		seat := (v.turn + i) % fleet.Seats
		s := &v.sources[seat]
		if len(s.heads) == 0 || topOf(s.heads)+1 < below || v.lost(s) {
			continue
		}
		if hope = true; !s.busy && s.pulls < maxPulls {
			v.turn = seat + 1
			return s, true
		}
		if ready(s, 1) {
			found = s
		}
	}
	if v.help != nil && hope && !v.unhelped() {
		for _, h := range v.help.helpers {
			if ready(h, helperPulls) && (found == nil || !found.helper || h.pulls < found.pulls) {
				found = h
			}
		}
	}
	return found, hope
}

func (v *Visitor) foundBusy(now mono.Time, s *source, seenAs netip.AddrPort) {
	if s.restUntil = now.Add(shortRest); s.helper {
		return
	}
	if s.busy, v.needed = true, true; !v.urgent {
		s.restUntil = now.Add(longRest)
	}
	if v.help == nil {
		v.help = &helped{seenAs: seenAs, referee: int(v.Self[2])}
	}
	v.help.symmetric = v.help.symmetric || seenAs != v.help.seenAs
}

// seekHelpers asks for as many as there is work for.
func (v *Visitor) seekHelpers(now mono.Time, pages int) {
	h := v.help
	if h == nil || v.unhelped() || h.referral != nil && !v.Sessions.Failing(h.referral.To) {
		return
	}
	count := min(maxHelpers, 1+pages/(2*helperPulls)) - len(h.helpers)
	if count <= 0 || now < h.referAt {
		return
	}
	v.Sessions.Cancel(h.referral)
	h.referee, h.referAt = (h.referee+1)%fleet.Seats, now.Add(referGap)
	h.referral = v.ask(now, h.referee, kindRefer, []byte{byte(count), flag(h.symmetric)}, func(_ mono.Time, _ standing, rest *wire.Reader) {
		h.referral = nil
		for _, p := range readParties(rest) {
			if len(h.helpers) < maxHelpers && !slices.ContainsFunc(h.helpers, func(s *source) bool { return s.Keeper == p }) {
				h.helpers = append(h.helpers, &source{Keeper: p, helper: true})
			}
		}
	})
}

// dismiss asks a helper for nothing more, and a keeper for nothing until it has named its heads again.
func (v *Visitor) dismiss(s *source) {
	if s.heads = nil; s.helper {
		v.help.helpers = slices.DeleteFunc(v.help.helpers, func(h *source) bool { return h == s })
	}
}
