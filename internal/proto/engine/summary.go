package engine

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/preview"
	"kestrel.example/skein/internal/proto/member/watermark"
	"kestrel.example/skein/internal/store"
)

// KnowsOfKeepers reports whether the member has a fleet, or its invite or a neighbour has named one.
func (c *Channel) KnowsOfKeepers() bool {
	return c.client != nil || len(c.settings.Keepers) > 0 || c.fleetClient.FetchesList()
}

// describeLog adds to the request for a summary what the keeper must know of the member's log.
func (c *Channel) describeLog(asked *preview.Request) {
	asked.Landmarks, asked.Floor = preview.Landmarks(c.store, c.node.Key()), c.unlistedUnder()
	asked.Top, asked.Enough = c.knownTop(), preview.Enough
}

// unlistedUnder returns the height under which the member has trimmed or skipped history without keeping its IDs.
func (c *Channel) unlistedUnder() uint64 { return max(c.store.FetchFrom(), c.store.SkipState().Start) }

// knownTop returns a height above which the member has neither had nor given up anything.
func (c *Channel) knownTop() uint64 {
	top := max(c.store.Top(), max(c.unlistedUnder(), 1)-1)
	for _, id := range c.store.Gaps() {
		top = max(top, id.Height)
	}
	return top
}

// Spared reports whether id is a gap that a skip has made for the sake of a preview. The member still fetches it.
func (c *Channel) Spared(id wire.ID) bool { return c.store.Reason(id) == store.Previewed }

// NewCheck implements rpc.Previewer.
func (v *visited) NewCheck(asked preview.Request) *preview.Check {
	c := (*Channel)(v)
	previewed := slices.DeleteFunc(c.store.AllGivenUp(), func(id wire.ID) bool { return !c.Spared(id) || c.store.Has(id) })
	return preview.NewCheck(asked, previewed, c.isNews)
}

// isNews reports whether the member is owed something that a keeper has listed. Old history that it has passed over for lack of room
// is owed too, but is no news. A message that a skip has spared for the sake of a preview is.
func (c *Channel) isNews(l *preview.Listed) bool {
	switch {
	case c.store.Unsynced(l.ID): // the app cannot read it yet, and a failed commit may still drop it
		return true
	case c.watermark.Standing(l.ID) != watermark.Owed:
		return false
	case c.store.GivenUp(l.ID):
		return c.Spared(l.ID) || c.store.Reason(l.ID) == store.Unspread
	case l.Header != nil:
		return c.watermark.StandingOf(l.Header) == watermark.Owed && !c.store.SkipCovers(l.Header)
	case l.Chain != nil:
		return !c.store.PassedOver(l.ID, *l.Chain)
	default:
		return true
	}
}
