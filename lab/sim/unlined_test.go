package sim

import (
	"testing"
	"time"
)

func TestBackupOfAnEarlierReleaseFromBeforeAJoinPostsNoRetryTwice(t *testing.T) {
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
