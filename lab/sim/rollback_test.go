package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

const undatedText = "after the rollback"

// saveUndated saves a message in a copy of a phone as an earlier release would, with no date.
func saveUndated(c copyOfPhone) (wire.ID, error) {
	key, keyErr := folder.LoadKey(c.disk, nil, nil)
	settings, err := folder.LoadSettings(c.disk, storySecret.Channel())
	if err = errors.Join(keyErr, err); err != nil {
		return wire.ID{}, err
	}
	s, err := folder.OpenStore(c.disk, &settings, store.Options{Author: wire.KeyOf(key)})
	if err != nil {
		return wire.ID{}, err
	}
	var nonce wire.Nonce
	copy(nonce[:], settings.Mark[:])
	b := wire.NewSolo(storySecret.Channel(), key, nonce, s.Heads(), []byte(undatedText))
	return b.ID, errors.Join(s.Save(b, ""), s.Flush(), s.Close())
}

func TestUndatedMessageOfARolledBackAuthorIsNeverSkippedInSilence(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	archive := s.join()
	s.invite.RetainBytes = storageCap
	alice, bob := s.pair()
	alice.say("before the upgrade")
	s.allArrive(10 * time.Second)
	old := alice.backUp()
	forgetIDs(s, alice)
	id, err := saveUndated(old)
	s.expect(err == nil, "saving: %v", err)
	alice.restore(old)
	s.said[id] = &utterance{text: []byte(undatedText), author: alice.memory, after: slices.Clip(alice.past), sentAt: s.world.now}
	s.holes.sent(alice.host, 0, id)
	s.within(3*time.Minute, "the keeper has it, and Bob has it or reports it", func() bool {
		return archive.channel.Holds(id) && (slices.Contains(bob.log, id) || slices.Contains(bob.status().Gaps, id))
	})
}
