package engine

import (
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// A new message must follow all that the app has read, also if damage has since taken that from the log, IDs and all. So a
// commit syncs the log's heads to another file before the app can read them, and a member recovers until it has those back.

// headsToNote returns the heads for a commit that begins now, and whether it must note them. A recovery's end must, or the
// next start would wait for them again. The note is not replaced while the settings may lack what it has shown.
func (c *Channel) headsToNote(amended bool) ([]wire.ID, bool) {
	heads := c.store.Heads()
	due := !slices.Equal(heads, c.store.DurableHeads()) || amended && len(c.settings.Recovery.Awaited) > 0
	if !due || !amended && c.settingsErr != nil && c.Recovering() != "" {
		return nil, false
	}
	return highest(folder.MaxHeads, heads), true
}

// noteLostHeads starts a recovery for the noted heads that the log lacks. Otherwise it brings the note up to date, since the app
// may read what a commit had written before a kill, or an earlier release.
func (c *Channel) noteLostHeads() {
	noted, err := folder.LoadHeads(c.node.config.FS, c.id)
	heads := highest(folder.MaxHeads, c.store.DurableHeads())
	if err != nil { // any member may be the only holder of what they were
		c.beginRecovery(folder.CauseLog, false)
	} else if lost := slices.DeleteFunc(slices.Clone(noted), func(id wire.ID) bool { return !c.forgot(id) }); len(lost) > 0 {
		c.beginRecovery(folder.CauseLog, true, lost...)
	} else if !slices.Equal(noted, heads) && c.Recovering() == "" {
		_ = folder.SaveHeads(c.node.config.FS, c.id, heads) // a channel opens on a full disk too
	}
}
