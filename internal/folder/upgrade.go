package folder

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// This file alone knows what the settings of formats 1 to 4 lack. What needs only the file is done at each reading, and
// gives the same in every copy. The rest is done once, when the store is open.

// Membership.Format is zero before both, halfUpgraded between them, and settingsFormat afterwards.
const halfUpgraded, settingsFormat = 4, 5

// oldSettings holds the fields that only formats 1 to 4 have.
type oldSettings struct {
	// MarkIsDated is true if no release that leaves messages undated has had the mark.
	MarkIsDated bool `json:"mark_is_dated"`
	// Birth is the folder's [KeyBirth] when the member last compared with its neighbours.
	Birth int64 `json:"birth"`
}

// parseSettings reads those of any format.
func parseSettings(data []byte) (s Settings, err error) {
	if err := json.Unmarshal(data, &s); err != nil || s.Format != 0 {
		return s, err
	}
	var old oldSettings
	if err = json.Unmarshal(data, &old); !old.MarkIsDated && s.Mark != (wire.FolderMark{}) {
		s.leaveUndatedChain()
	}
	s.Format, s.MadeAt = halfUpgraded, old.Birth
	return s, err
}

// ForgetKeyBirth drops the date that format 4 stored if it is still that of the key file, so that the folder is dated anew.
// Any other stays, and shows a plain copy.
func (m *Membership) ForgetKeyBirth(keyBirth int64) {
	if m.MadeAt == keyBirth {
		m.MadeAt = 0
	}
}

// leaveUndatedChain moves to the next mark. A copy from before the upgrade may yet be run by its own release, which dates
// no message, and readers take those for new only if their chain has not grown meanwhile. Every copy comes to the same
// mark, and so still knows the others' messages for its own.
func (m *Membership) leaveUndatedChain() {
	m.FirstMark, m.PriorMark, m.Number = new(m.JoinedWith()), new(m.Mark), m.MemberNumber()
	binary.BigEndian.PutUint16(m.Mark[:], binary.BigEndian.Uint16(m.Mark[:])%math.MaxUint16+1)
}

// upgrade finishes the upgrade of the settings. It may sync.
func (s *Settings) upgrade(log *store.Store, options store.Options) error {
	if s.Restored { // its original may have taken a branch or a salt since
		s.UnsureUntil = options.Wall().UnixMilli()
	}
	if s.JoinedWith() == (wire.FolderMark{}) {
		if err := s.upgradeJoinOfFormat1(log, options); err != nil {
			return err
		}
	}
	if s.Mark == (wire.FolderMark{}) { // every folder of format 1 has this mark
		// A copy comes to the same mark by its salt, and so knows its original's later messages for its own.
		s.DrawMark(rand.New(rand.NewPCG(s.StampSalt, s.Line)))
		log.SetMark(s.Mark)
		if !s.FromNow {
			log.ReportPassedOver()
			_ = log.Flush() // after a failure the first commit writes it
		}
	}
	s.Format = settingsFormat
	return nil
}

// upgradeJoinOfFormat1 gives a scope to a membership of which that format stored nothing: the hash of its log's first
// position. That was salted as it was written, so it is the same in the folder's copies, and in no other. But retention
// moves that position and an empty log has none, so a copy may have taken another.
func (s *Settings) upgradeJoinOfFormat1(log *store.Store, options store.Options) error {
	first, err := log.Read(log.First(), make([]store.Entry, 0, 1))
	if err != nil && !errors.Is(err, store.ErrDamaged) {
		return err
	}
	if s.Line == 0 && (len(first) == 0 || s.RetainBytes > 0 || s.RetainAge > 0 || log.First().Index > 0) {
		s.UnsureUntil = options.Wall().UnixMilli()
	}
	if s.StampSalt != 0 { // format 4 has done the rest
		return nil
	}
	if s.StampSalt = cmp.Or(options.Salt, 1); len(first) > 0 {
		s.StampSalt = cmp.Or(first[0].Position.Hash, 1)
	}
	if log.Floor() > 0 {
		s.Format1Heads = log.TrimmedHeads(frame.MaxSummaryHeads - 1)
	}
	return nil
}

// markOldBackup has a channel from a backup of format 2 say that it is restored, as later backups do. Only the lack of
// the spare settings tells it from one that has run, so the spare is left for later.
func markOldBackup(fsys disk.FS, id wire.ChannelID) error {
	name := channelFile(id, settingsExt)
	if _, err := smallfile.Peek(fsys, channelFile(id, spareExt)); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if format, err := smallfile.FormatOf(fsys, name); err != nil || format != 2 {
		return err
	}
	settings, err := readSettings(fsys, id, settingsExt, smallfile.Peek)
	if err != nil {
		return err
	}
	settings.Restored = true
	return disk.InTurn(settingsSteps(fsys, settings, settingsExt))
}
