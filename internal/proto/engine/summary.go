package engine

import (
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/preview"
	"kestrel.example/skein/internal/proto/member/watermark"
	"kestrel.example/skein/internal/store"
)

var errNoStart = fmt.Errorf("%w: the node has joined from now, and cannot tell what is new until it has found its start: wake the channel", ErrBusy)

// KnowsOfKeepers reports whether the member has a fleet, or its invite or a neighbour has named one.
func (c *Channel) KnowsOfKeepers() bool {
	return c.client != nil || len(c.settings.Keepers) > 0 || c.fleetClient.FetchesList()
}

// describeLog adds to the request for a summary what the keeper must know of the member's log.
func (c *Channel) describeLog(asked *preview.Request) {
	asked.Landmarks, asked.Floor = preview.Landmarks(c.store, c.node.Key()), c.unlistedUnder()
	asked.Top = c.knownTop()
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
	awaited := slices.DeleteFunc(c.store.AllGivenUp(), func(id wire.ID) bool { return c.watermark.Wants(id) != watermark.AsMessage })
	return preview.NewCheck(asked, awaited, c.isNews)
}

// isNews reports whether the member is owed something that a keeper has listed. Old history that it has passed over for lack of room
// is owed too, but is no news. A gap that it asks for along with the news is.
func (c *Channel) isNews(l *preview.Listed) bool {
	unsynced := c.store.Unsynced(l.ID) // the app cannot read it yet, and a failed commit may still drop it
	switch {
	case c.store.GivenUp(l.ID):
		return c.watermark.Wants(l.ID) == watermark.AsMessage
	case !unsynced && c.watermark.Standing(l.ID) != watermark.Owed:
		return false
	case l.Header != nil:
		return (unsynced || c.watermark.StandingOf(l.Header) == watermark.Owed) && !c.store.SkipCovers(l.Header)
	case l.Chain != nil:
		return !c.store.PassedOver(l.ID, *l.Chain)
	default:
		return true
	}
}
