package sim

import (
	"fmt"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/lab/plan"
)

// This file has what binds a folder after its app has been set back. Its keys are those of its device (retries.go), and a
// message that is sent after a rejoin follows all that the app had read before.

// unknownDevice is the device of another phone, or of a copy from between a node's first start and its join.
const unknownDevice = -1

// identity is what a seat remembers for that.
type identity struct {
	// device numbers the seat's devices, and is zero until this one has joined. A copy of a disk shares its number.
	device, devices int
	// The first old of tries are from before the last set-back, whose cause is lost. retried counts the calls of retryHeld.
	tries        []try
	old, retried int
	lost         loss
	// missed holds the slots that have fallen due since the app left.
	missed []plan.Slot
	// twinsLast is the latest try of the phone with the same author key, until this one has repeated it.
	twinsLast *try
	// unanswered holds the tries that the app repeats first: see putOffCopiedSends.
	unanswered []try
	// formerly holds what the app had read in logs that were deleted when it left, until it sends again.
	formerly *bitset
}

// noteJoined follows a join, or a start that finds the channel.
func (i *identity) noteJoined() {
	if i.device == 0 {
		i.devices++
		i.device = i.devices
	}
}

// noteSetBack follows the app's losing its log, of which it had read those messages.
func (i *identity) noteSetBack(read *bitset) {
	if i.old = len(i.tries); read == nil {
		return
	}
	if read = read.clone(); i.formerly != nil {
		read.addAll(i.formerly)
	}
	i.formerly = read
}

// noteSaved follows a send that has returned.
func (m *member) noteSaved(s *seat, sent sending) {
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

// markRestored makes a copy of the disk a backup, for half of the considerate apps. The others put back plain copies.
func (c *chaos) markRestored(d *memdisk.Disk) loss {
	if c == nil || !c.considerate || c.m.keySeed[0]%2 == 0 {
		return bySnapshot
	}
	for i := range c.m.seats {
		if settings, err := folder.PeekSettings(d, c.m.seats[i].id); err == nil && settings.Secret.Channel() == c.m.seats[i].id && !settings.Departing {
			settings.Restored = true
			_ = folder.SaveSettings(d, settings) // a full disk stays a plain copy
		}
	}
	return byBackup
}
