package visit

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// Copier gets a keeper what its siblings hold, in pages as a visitor does. It makes no other call.
type Copier struct{ visitor *Visitor }

// copyist is a keeper as its Copier sees it.
type copyist struct{ Member }

func (copyist) Fetches() bool { return true }

func (copyist) Thin() folder.Thin { return folder.Thin{} }

func (copyist) SetThin(folder.Thin) {}

func (copyist) NewerList(fleet.Keeper) {}

// NewCopier returns one that has nothing to copy.
func NewCopier(config Config, keeper Member, list *fleet.List) *Copier {
	v := New(config, copyist{keeper}, list)
	v.awake, v.current, v.urgent = true, true, true
	return &Copier{v}
}

// Copy takes the heads of a sibling, and ignores those of a keeper that has no seat.
func (c *Copier) Copy(now mono.Time, sibling fleet.Keeper, heads []wire.ID) {
	if seat := slices.Index(c.visitor.keepers[:], sibling); seat >= 0 {
		c.visitor.heard(seat, slices.SortedFunc(slices.Values(heads), wire.ID.Compare))
		c.visitor.tickBy(now)
	}
}

// Deadline returns when Tick is next due.
func (c *Copier) Deadline() mono.Time { return c.visitor.due }

// Tick asks for the next pages, and reports whether any are on their way.
func (c *Copier) Tick(now mono.Time) bool {
	c.visitor.due = mono.Never
	c.visitor.tickPull(now)
	return c.visitor.Pulling()
}

// Stop ends its calls.
func (c *Copier) Stop() { c.visitor.stopPulling() }
