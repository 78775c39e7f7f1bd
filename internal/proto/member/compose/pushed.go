package compose

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// A push gives the app a message that the log may lack. The app's next message must follow it, and cannot cite it, since perhaps
// nobody holds it. So the member writes nothing until it has had that message, has given it up, or has a preview that covers it.

// maxPushed bounds the messages that it waits for in that way.
const maxPushed = 256

// Pushed returns them.
func (c *Composer) Pushed() []wire.ID {
	return slices.DeleteFunc(slices.Clone(c.Settings.Pushed), c.followsAnyway)
}

// WithPushed returns them with one more. Room is false if that is too many.
func (c *Composer) WithPushed(id wire.ID) (pushed []wire.ID, room bool) {
	if pushed = c.Pushed(); !slices.Contains(pushed, id) && !c.followsAnyway(id) {
		pushed = append(pushed, id)
	}
	return pushed, len(pushed) <= maxPushed
}

// followsAnyway does not go by height. A message that was written offline may be lower than all that the member remembers.
// One that a skip has given up stays listed until it has joined the previewed heads.
func (c *Composer) followsAnyway(id wire.ID) bool {
	return c.Store.Logged(id) || c.Store.Lookup(id) == store.Forgotten || c.Store.GivenUp(id) && !c.Store.Reason(id).OfSkip()
}
