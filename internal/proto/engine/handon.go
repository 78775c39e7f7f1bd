package engine

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl"
	"kestrel.example/skein/internal/proto/member/membership"
)

// This file has what package keeper needs for a former keeper to hand an owned channel on, at both ends.

// Guard returns the keeper of an owned channel's records, or nil for an open channel.
func (c *Channel) Guard() *acl.Guard { return c.owned }

// ListIDs returns up to count IDs of the log, in ascending order from an ID on. It returns false if it cannot name all that the files hold.
// It includes damaged records and what damage has set aside, since a keeper with no links cannot have those mended.
func (c *Channel) ListIDs(from wire.ID, count int) (ids []wire.ID, ok bool) {
	if c.cutting || c.mender.Refilling() || c.store.Lost() || c.store.ReadFault() != nil {
		return nil, false
	}
	logged, readable := (*membershipHost)(c).List(from, wire.MaxHeight+1, make([]wire.ID, 0, count))
	setAside, listed := c.store.ListSetAside(from)
	ids = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(logged, setAside)), wire.ID.Compare))
	return ids[:min(len(ids), count)], readable && listed
}

// WantsOf returns those of a leaver's IDs that this member wants and has yet to store. Heads holds those that are heads of
// the leaver's log. Settled is false while the member may come to want more, as when its own log is damaged.
func (c *Channel) WantsOf(ids, heads []wire.ID) (wanted []wire.ID, settled bool) {
	if c.cutting {
		return nil, false
	}
	gaps := c.graph.Gaps()
	for _, id := range ids {
		_, awaited := slices.BinarySearchFunc(gaps, id, wire.ID.Compare)
		if awaited || (*membershipHost)(c).Interest(id, slices.Contains(heads, id)) == membership.Wanted {
			wanted = append(wanted, id)
		}
	}
	return wanted, !c.Mending() && !c.choosingStart()
}
