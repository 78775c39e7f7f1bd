package commits

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/store/disk"
)

const (
	// choresPerCommit is how many steps a commit runs that nobody waits for.
	choresPerCommit = 8
	// partsPerChore is for how many channels with work any other runs a step, besides the first.
	partsPerChore = 4
	// Changed neighbours are stored after firstStore, then twice as rarely each time, up to rarestStore.
	firstStore, rarestStore = 500 * time.Millisecond, 30 * time.Second
	// memberListDelay gathers the members that a channel meets, of which a joiner may meet dozens, into one write of the settings.
	memberListDelay = 10 * time.Second
)

// Links is a channel's neighbours, as far as they are stored.
type Links interface {
	// Remembered returns what a start needs to dial them, and whether that has changed since the last call or NotStored.
	Remembered() (state []byte, changed bool)
	NotStored()
}

// chores are the writes of a channel's small files that nobody waits for. They come in steps of one sync, and a
// commit runs at most one step of a channel beside its own syncs, so they delay sends and reads little.
type chores struct {
	settings, neighbours []disk.SyncFunc
	// memberListAt is when the member list is to be stored, or 0.
	memberListAt mono.Time
	// remembered is what the last steps for the neighbours write, or nil.
	remembered []byte
	// moved is true if the neighbours have changed since storedAt. They are stored storeGap after that.
	moved    bool
	storedAt mono.Time
	storeGap time.Duration
}

func (h *chores) due() bool { return len(h.settings)+len(h.neighbours) > 0 }

// next takes the next step, if any.
func (h *chores) next() (step disk.SyncFunc) {
	for _, steps := range [...]*[]disk.SyncFunc{&h.settings, &h.neighbours} {
		if len(*steps) > 0 {
			if step, *steps = (*steps)[0], (*steps)[1:]; len(*steps) == 0 {
				*steps = nil
			}
			break
		}
	}
	return step
}

// addChores gives the commit as many steps as it has room for: first of its own channels, and then of those that have nothing else to do.
func (c *Commit) addChores(now mono.Time, idle []*Writer) {
	room := choresPerCommit
	if len(c.parts) > 0 {
		room = min(room, 1+(len(c.parts)+len(idle))/partsPerChore) - min(1, len(c.chores))
	}
	for i := range c.parts {
		if p := &c.parts[i]; room > 0 && p.writer.chores.due() && (p.commit == nil || p.commit.HasRoom()) {
			p.takeChore()
			room--
		}
	}
	for i, w := range idle {
		if i < room {
			c.parts = append(c.parts, w.begin(now))
			c.parts[len(c.parts)-1].takeChore()
		} else {
			w.queue()
		}
	}
}

func (p *part) takeChore() {
	p.ofSettings = len(p.writer.chores.settings) > 0
	p.chore = p.writer.chores.next()
}

// StoreSettingsLater has the settings written as a chore, after a change that nobody waits for.
func (w *Writer) StoreSettingsLater() {
	w.chores.settings = folder.SettingsSteps(w.pipeline.fs, *w.settings)
}

// AmendAside is Amend for a change that no message depends on. A server writes it as a chore, since the receipts of all its
// channels would wait for the syncs of a whole write.
func (w *Writer) AmendAside(change func(*folder.Settings)) {
	if !w.pipeline.server {
		w.Amend(change)
		return
	}
	change(w.settings)
	w.StoreSettingsLater()
	w.channel.Touch()
}

// AmendInTime is Amend for a hint. That goes with the next write of the settings, or is written after memberListDelay.
func (w *Writer) AmendInTime(now mono.Time, change func(*folder.Settings)) {
	change(w.settings)
	w.chores.memberListAt = cmp.Or(w.chores.memberListAt, now.Add(memberListDelay))
	w.reviewMemberList(now)
}

// StoreMemberList has a changed member list stored. If gather is true, one that only has further members waits for more.
func (w *Writer) StoreMemberList(now mono.Time, r folder.MemberList, gather bool) {
	if gather && r.Extends(w.settings.MemberList) {
		w.chores.memberListAt = cmp.Or(w.chores.memberListAt, now.Add(memberListDelay))
	} else {
		w.chores.memberListAt = mono.LongAgo
	}
	w.settings.MemberList = r
	w.reviewMemberList(now)
}

// NeighboursChanged has them stored, the more rarely the more often they change.
func (w *Writer) NeighboursChanged() {
	w.chores.moved = true
	w.channel.ReviewIn(firstStore)
}

// HastenNeighbours has the next change stored as soon as the first was.
func (w *Writer) HastenNeighbours() { w.chores.storeGap = 0 }

// StoreNeighboursAgain follows a failed write or read. In a quiet channel no change may come to cause another.
func (w *Writer) StoreNeighboursAgain() {
	w.Links.NotStored()
	w.chores.neighbours, w.chores.remembered = nil, nil
	w.NeighboursChanged()
}

// Review plans the chores whose time has come. The neighbours are stored only if the member dials them after a start.
func (w *Writer) Review(now mono.Time, dials bool) {
	if w.chores.moved && dials {
		w.reviewNeighbours(now)
	}
	w.reviewMemberList(now)
}

func (w *Writer) reviewMemberList(now mono.Time) {
	switch at := w.chores.memberListAt; {
	case at == 0:
	case at > now:
		w.channel.ReviewIn(at.Sub(now))
	default:
		w.chores.memberListAt = 0
		w.StoreSettingsLater()
		w.channel.Touch()
	}
}

func (w *Writer) reviewNeighbours(now mono.Time) {
	h := &w.chores
	if wait := h.storedAt.Add(h.storeGap).Sub(now); wait > 0 {
		w.channel.ReviewIn(wait)
		return
	}
	h.moved, h.storedAt, h.storeGap = false, now, min(max(firstStore, 2*h.storeGap), rarestStore)
	w.planNeighbours()
}

// planNeighbours has the neighbours stored if they have changed. A link that comes back as it was changes nothing.
func (w *Writer) planNeighbours() {
	if state, changed := w.Links.Remembered(); changed && !bytes.Equal(state, w.chores.remembered) {
		w.chores.remembered = slices.Clone(state)
		w.chores.neighbours = folder.NeighbourSteps(w.pipeline.fs, w.id, w.chores.remembered)
	}
}

// Close forgets who waits, and returns all that the channel has yet to store as the node closes, or nil.
// Changed says that the settings have changed in a way that the writer was not told of.
func (w *Writer) Close(changed bool) disk.SyncFunc {
	w.waiting = nil
	w.planNeighbours()
	settingsDue := changed || w.amended || w.chores.memberListAt != 0 || w.settingsErr != nil || len(w.chores.settings) > 0
	if !settingsDue && len(w.chores.neighbours) == 0 {
		return nil
	}
	return func() error {
		// A node that cannot store its neighbours finds them again through older ones or the invite.
		if _ = disk.InTurn(w.chores.neighbours); settingsDue {
			return folder.SaveSettings(w.pipeline.fs, *w.settings)
		}
		return nil
	}
}
