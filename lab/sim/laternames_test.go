package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
)

// The plain copy has sent nothing that it lacks, so no recovery tells it that it was put back.
func TestPlainCopyOfAnOldMembershipReplacesTheNamesThatItsFolderTookLater(t *testing.T) {
	t.Parallel()
	for seed := range int64(4) {
		s := newStory(t, setting{seed: seed})
		bob, ann := s.newcomer(), s.newcomer()
		s.cut(ann)
		ann.restart()
		ann.kill()
		settings, _ := folder.LoadSettings(ann.disk, storySecret.Channel())
		settings.Device, settings.Roll = 0, folder.Roll{}
		s.expect(folder.SaveSettings(ann.disk, settings) == nil, "the settings can be changed")
		s.heal()
		bob.restart()
		ann.restart()
		bob.hears(time.Minute, ann.sayWhenFree(time.Minute, "hello"))
		s.wait(time.Minute)
		plain := ann.backUp()
		ann = ann.moveTo(ann.archive())
		ann.recovers(2 * time.Minute)
		s.wait(time.Minute)
		ann = ann.moveTo(plain)
		s.wait(2 * time.Minute)
		ann.hears(time.Minute, bob.moveTo(bob.archive()).sayWhenFree(canvassTime+2*recoveryWait, "back"))
	}
}
