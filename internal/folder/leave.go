package folder

import (
	"errors"
	"io/fs"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// A channel is left in one step, by a mark, and deleted in many. Its keys are on the disk throughout: in the store's
// files until what the folder keeps has been written.

// Leave deletes a closed channel, and keeps former. If kept is true, it has failed and the channel is
// whole. After any other failure the next start, Join or Discard deletes the rest.
func Leave(fsys disk.FS, id wire.ChannelID, former Former) (kept bool, err error) {
	// On a full disk only the deletion makes room.
	untold := saveFarewell(fsys, former)
	if untold != nil && !errors.Is(untold, disk.ErrFull) {
		return true, untold
	}
	defer func() {
		if untold != nil && !kept {
			_ = saveFarewell(fsys, former) // without it, the node tells the keepers only in this run
		}
	}()
	noRoom := saveFormer(fsys, id, former)
	if noRoom != nil && !errors.Is(noRoom, disk.ErrFull) {
		return true, noRoom
	}
	_ = fsys.Scrub(storeDir(id)) // so that no replay brings back what an offline command has deleted. It is done again at the end.
	if err := markLeft(fsys, id); err != nil {
		return true, err
	}
	stillFull := false
	err = finishLeaving(fsys, id, func() error {
		if noRoom != nil {
			noRoom = saveFormer(fsys, id, former)
		}
		stillFull = errors.Is(noRoom, disk.ErrFull)
		return noRoom
	})
	if !stillFull {
		return false, err
	}
	// The keys wait where they are. The text goes, and the rest is small.
	confirmed := func(message wire.ID, _ func(wire.ID) bool) bool { return former.Keys.Confirmed(message) }
	err = errors.Join(fsys.Scrub(storeDir(id)), store.StripOutbox(fsys, storeDir(id), id, confirmed))
	former.Keys, former.LacksKeys = nil, true
	_ = saveFormer(fsys, id, former) // without it the next join waits for every member
	return false, err
}

// markLeft may need room for the mark's name. On a full disk it first deletes the files that a channel can do without, which frees their blocks and their names.
func markLeft(fsys disk.FS, id wire.ChannelID) error {
	if err := renameSettings(fsys, id); !errors.Is(err, disk.ErrFull) {
		return err
	}
	if err := removeInTurn(fsys, id, parkedExt, neighboursExt, secondHeadsExt); err != nil {
		return err
	}
	return renameSettings(fsys, id)
}

func renameSettings(fsys disk.FS, id wire.ChannelID) error {
	err := fsys.Rename(channelFile(id, settingsExt), channelFile(id, leavingExt))
	if errors.Is(err, fs.ErrNotExist) {
		err = fsys.Rename(channelFile(id, spareExt), channelFile(id, leavingExt))
	}
	return err
}

// HalfLeft reports whether a channel may have files that FinishLeaving has yet to delete.
func HalfLeft(fsys disk.FS, id wire.ChannelID) bool {
	_, err := smallfile.Peek(fsys, channelFile(id, leavingExt))
	return !errors.Is(err, fs.ErrNotExist)
}

// FinishLeaving deletes a channel's files if it has been marked as left.
func FinishLeaving(fsys disk.FS, id wire.ChannelID) error {
	return finishLeaving(fsys, id, func() error {
		former, unsaved, err := formerOfMarked(fsys, id)
		if err != nil || !unsaved {
			return err
		}
		return saveFormer(fsys, id, former)
	})
}

// finishLeaving calls keep once there is most room, and while the mark and the keys are there to stand in for what it writes.
func finishLeaving(fsys disk.FS, id wire.ChannelID, keep func() error) error {
	mark, err := fsys.Open(channelFile(id, leavingExt))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	// The mark must be durable before anything is deleted.
	if err := errors.Join(mark.Close(), fsys.SyncDir(channelsDir)); err != nil {
		return err
	}
	if err := store.DestroyHistory(fsys, storeDir(id)); err != nil {
		return err
	}
	if err := removeRecords(fsys, id); err != nil {
		return err
	}
	// The mark goes last, or a power loss could bring the channel back from its spare.
	if err := removeInTurn(fsys, id, parkedExt, neighboursExt, headsExt, secondHeadsExt, sentExt, memberListExt, spareExt); err != nil {
		return err
	}
	if err := keep(); err != nil {
		return err
	}
	if err := errors.Join(store.Destroy(fsys, storeDir(id)), fsys.Scrub(storeDir(id))); err != nil {
		return err
	}
	copyFormer(fsys, id)
	return removeInTurn(fsys, id, leavingExt)
}

func removeInTurn(fsys disk.FS, id wire.ChannelID, exts ...string) error {
	for _, ext := range exts {
		if err := fsys.Remove(channelFile(id, ext)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := fsys.SyncDir(channelsDir); err != nil {
			return err
		}
	}
	return nil
}
