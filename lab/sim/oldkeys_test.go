package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// These stories are about keys in folders and backups that earlier releases made.

// copyOfFormat1 starts Ann from a copy of that format. Since then she has sent "pay 5" in it, which Bob has.
func copyOfFormat1(t *testing.T) (ann, bob *person, first wire.ID) {
	const text = "pay 5"
	s := newStory(t, setting{})
	ann, bob = s.newcomer(), s.newcomer()
	ann.upgradeFromFormat1()
	seed, err := folder.LoadKey(ann.disk, nil, nil)
	s.expect(err == nil, "her key can be read: %v", err)
	channel, author := storySecret.Channel(), wire.KeyOf(seed)
	raw := slices.Concat([]byte{1, 0}, author[:], []byte("salt"), []byte{byte(len(text))}, []byte(text))
	sum := sha256.Sum256(slices.Concat(channel[:], raw))
	b, err := storyCodec.Parse(channel, append(raw, ed25519.Sign(seed, sum[:])...))
	s.expect(err == nil && folder.Preload(bob.disk, storyCodec, channel, slices.Values([]*wire.Bundle{b})) == nil, "Bob has it: %v", err)
	s.said[b.ID] = &utterance{text: []byte(text), author: newMemory()}
	bob.restart()
	ann.hears(time.Minute, b.ID)
	return ann, bob, b.ID
}

func TestCopyOfFormat1RefusesARetryWhoseKeyItCannotKnow(t *testing.T) {
	t.Parallel()
	ann, bob, first := copyOfFormat1(t)
	ann.sendWhenFree(0, "of another text", "pay 6")
	ann.doubts("key", "pay 5", first)
	ann.story.wait(time.Second)
	ann.restart()
	ann.doubts("key", "pay 5", first)
	second := ann.sendWhenFree(0, "a new key", "pay 5")
	bob.hears(time.Minute, second)
	ann.story.expect(second != first, "the text can be sent again")
}

// No rule can tell the two keys apart, so the doubt falls on the first. Its error names the message, and the app that goes
// on to retry has been told that it may be there.
func TestCopyOfFormat1ThatWritesTheSameTextBeforeItsRetryIsToldOfTheFirstTry(t *testing.T) {
	t.Parallel()
	ann, bob, first := copyOfFormat1(t)
	ann.doubts("a new key", "pay 5", first)
	bob.hears(time.Minute, ann.sendWhenFree(0, "key", "pay 5"))
	ann.doubts("a new key", "pay 5", first)
	ann.story.expect(bob.copies("pay 5") == 2, "two sends show the text twice, not %d times", bob.copies("pay 5"))
}

// upgradeFromFormat1 starts a folder that joined in that format, with a limit on history.
func (p *person) upgradeFromFormat1() {
	p.story.Helper()
	p.invite.RetainBytes = 64 << 20
	p.restart()
	p.kill()
	p.story.expect(folder.SaveSettings(p.disk, p.invite) == nil, "its settings have no mark and no salt")
	p.restart()
}

func TestDevicesOfFormat1WithALimitLoseNoSendThatIsAlike(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	bob, phone, laptop := s.join(), s.newcomer(), s.newcomer()
	laptop.keySeed = phone.keySeed
	phone.upgradeFromFormat1()
	laptop.upgradeFromFormat1()
	laptop.kill()
	first := phone.sendWhenFree(0, "1", "ok")
	bob.hears(time.Minute, first)
	laptop.restart()
	laptop.hears(time.Minute, first)
	laptop.postsItsOwn(0, "1", "ok", first, bob, phone)
}

func TestBackupOfAnEarlierReleaseFromBeforeAJoinPostsNoRetryTwice(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	bob, ann := s.join(), s.newcomer()
	backup, _ := ann.beforeJoin()
	s.expect(backup.disk.Remove("line") == nil, "it has no line")
	ann.invite.Invited = true
	ann.restart()
	first := ann.sendWhenFree(recoveryWait, "key", "pay 5")
	bob.hears(time.Minute, first)
	ann.restore(backup)
	s.expect(ann.isBusy(), "Send is refused before she has caught up")
	s.within(time.Minute, "she has recovered", func() bool { return ann.status().Recovering == "" })
	ann.doubts("key", "pay 5", first)
	s.wait(time.Second)
	ann.restart()
	ann.doubts("key", "pay 5", first)
	bob.hears(time.Minute, ann.sendWhenFree(0, "another key", "pay 5"), ann.sendWhenFree(0, "key", "another text"))
}
