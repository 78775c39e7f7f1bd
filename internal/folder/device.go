package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// ErrNoNode means that a folder has no key: no node has run on it, or it is a backup that was cut short.
var ErrNoNode = errors.New("the folder is no node's")

// TokenFile holds the secret by which a node's program and its clients know each other.
const TokenFile = "token"

// CheckKey fails with ErrNoNode unless the folder has a node's key. It writes nothing.
func CheckKey(fsys disk.FS) error {
	_, err := smallfile.Peek(fsys, keyFile)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, store.ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrNoNode, err)
	}
	return err
}

// NewDevice makes a copy of a folder, which no node has open, a device of its own. One write of the line decides that.
// A membership that a crash or an error leaves behind, or that the folder has left, follows when it is next opened.
func NewDevice(fsys disk.FS, random *rand.Rand) error {
	if err := CheckKey(fsys); err != nil {
		return err
	}
	if err := RenewKey(fsys); err != nil {
		return err
	}
	if err := fsys.Remove(TokenFile); err != nil && !errors.Is(err, fs.ErrNotExist) { // or the copy could pass for its original
		return err
	}
	if err := fsys.SyncDir("."); err != nil {
		return err
	}
	farewells, err := farewellFiles(fsys) // those are the original's
	if err := cmp.Or(err, removeFarewells(fsys, farewells)); err != nil {
		return err
	}
	l := line{Secret: max(1, random.Uint64()), TagsOnly: true, Forked: true}
	if err := l.save(fsys); err != nil {
		return err
	}
	ids, err := Channels(fsys)
	for _, id := range ids {
		settings, failed := LoadSettings(fsys, id)
		if failed == nil && settings.follow(l) {
			failed = SaveSettings(fsys, settings)
		}
		if !lostForGood(failed) {
			err = errors.Join(err, failed)
		}
	}
	return err
}

// follow moves a membership to the line that NewDevice has drawn, and reports whether it had yet to. The result depends
// on the line alone, so it is the same at each start if it cannot be stored.
//
// The log, the outbox and the saved keys stay, since they are this device's past as much as the original's. So does a
// recovery under way, since the folder still lacks what it has sent or read.
func (s *Settings) follow(l line) bool {
	kinship := l.in(s.Secret.Channel())
	if !l.Forked || s.Line == kinship.Line {
		return false
	}
	if s.Mark != (wire.FolderMark{}) { // the upgrade draws one for the rest
		s.DrawMark(rand.New(rand.NewPCG(l.Secret, kinship.Line)))
		s.DeviceMark = s.Mark
	}
	if s.MemberList.Self.Tenure != frame.Staying { // otherwise the original's name joins the others on the member list
		s.MemberList.Self = frame.Name{}
	}
	if !s.Unopened {
		s.EarlierScopes = slices.Concat([]Scope{s.Scope()}, s.EarlierScopes[:min(len(s.EarlierScopes), maxEarlierScopes-1)])
		s.Unopened = true
	}
	s.Kinship, s.Unstamped, s.Restored, s.Continuity = kinship, nil, false, Continuity{}
	s.Fleet.Subscription, s.Fleet.Pending, s.Fleet.Told = nil, false, Told{} // the endpoint is the original's
	s.BecomeCopy()
	return true
}

// noteFork takes the log as the new device first finds it. If the channel was left, the log that it had then counts too.
func (s *Settings) noteFork(log *store.Store) {
	top := max(log.Top(), max(s.GoneUnder, 1)-1)
	for _, id := range s.Follows {
		top = max(top, id.Height)
	}
	s.Forks, s.Unopened = slices.Concat([]Fork{{log.End().Index, top}}, s.Forks[:min(len(s.Forks), maxEarlierScopes-1)]), false
}
