package sim

import (
	"errors"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/lab/plan"
)

// This file checks what binds a folder after its app has been set back. A key lasts while its message is in the log,
// through any restore or rejoin, and a message that is sent after a rejoin follows all that the app had read before.

// identity is what a seat remembers for that.
type identity struct {
	// folder numbers the seat's folders, and is zero until this one has joined. A copy of a disk shares its number.
	folder, folders int
	// keyed holds the sends under a key that have returned. The first old of them are from before the last set-back,
	// and retried counts the retries.
	keyed        []keyedSend
	old, retried int
	// formerly holds what the app had read in logs that were deleted when it left, until it sends again.
	formerly *bitset
}

type keyedSend struct {
	sending
	folder int
}

// noteJoined follows a join, or a start that finds the channel.
func (i *identity) noteJoined() {
	if i.folder == 0 {
		i.folders++
		i.folder = i.folders
	}
}

// noteSetBack follows the app's losing its log, of which it had read those messages.
func (i *identity) noteSetBack(read *bitset) {
	if i.old = len(i.keyed); read == nil {
		return
	}
	if read = read.clone(); i.formerly != nil {
		read.addAll(i.formerly)
	}
	i.formerly = read
}

// noteSaved follows a send that has returned.
func (m *member) noteSaved(s *seat, sent sending) {
	if m.chaos.key(sent.Send) != "" {
		s.keyed = append(s.keyed, keyedSend{sent, s.folder})
	}
	formerly := s.formerly
	if s.formerly = nil; formerly == nil || s.left || s.channel.Status().Skipped > 0 || s.channel.Settings().GoneUnder > 0 {
		return // what was given up, or deleted by the last member, binds nobody
	}
	m.world.later(m.host, func() error {
		s.lineage.refresh()
		followed := new(bitset)
		for _, seq := range s.lineage.ancestors(sent.id, new(bitset)) {
			followed.add(int(seq))
		}
		passed := slices.DeleteFunc(formerly.without(followed), func(seq plan.Seq) bool {
			id := s.lineage.bySeq[seq]
			return id == wire.ID{} || !m.run.heldByAnother(s.room, id, m.index, (*member).holds)
		})
		if len(passed) > 0 {
			return fmt.Errorf("phone %d: message %d of channel %d, its first since it joined again, does not follow %v", m.index, sent.Seq, s.index, passed)
		}
		return nil
	})
}

// retryOld repeats one of the sends from before the last set-back, in turn, if it is this folder's and the log has it.
func (c *chaos) retryOld(s *seat) {
	if s.old == 0 {
		return
	}
	s.retried++
	old := s.keyed[s.old-1-s.retried%s.old]
	if old.folder != s.folder || !s.channel.Holds(old.id) {
		return
	}
	key := c.key(old.Send)
	id, _, err := s.channel.Send(c.m.mono(), key, old.Payload)
	damaged := errors.Is(err, engine.ErrBusy) && c.Damage > 0
	if id != old.id && !c.m.crashed && !damaged && !c.spell.explains(err) {
		panic(fmt.Sprintf("key %s gave %v, which the log has again, and now gives %v, %v", key, old.id, id, err))
	}
}

// markRestored makes a copy of the disk a backup, for half of the considerate apps. The others put back plain copies.
func (c *chaos) markRestored(d *memdisk.Disk) {
	if c == nil || !c.considerate || c.m.keySeed[0]%2 == 0 {
		return
	}
	for i := range c.m.seats {
		if settings, err := folder.PeekSettings(d, c.m.seats[i].id); err == nil && settings.Secret.Channel() == c.m.seats[i].id && !settings.Departing {
			settings.Restored = true
			_ = folder.SaveSettings(d, settings) // a full disk stays a plain copy
		}
	}
}
