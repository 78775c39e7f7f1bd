package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/unmet"
)

// Only the stamp proves the key, and that is in the message, which a member from now does not get again.
func TestRetryOfAKeyThatARestoreHadLostAfterJoiningAgainFromNow(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	s.wait(time.Minute)
	backup := ann.archive()
	first := ann.sendWhenFree(0, "key", "pay 5")
	bob.hears(time.Minute, first)
	ann.restore(backup)
	bob.hears(time.Minute, ann.sayWhenFree(canvassTime+recoveryWait, "back"))
	ann.quit()
	ann.invite.FromNow = true
	ann.comeBack()
	ann.sayWhenFree(3*searchTime, "back again")
	id, err := ann.send("key", "pay 5")
	s.expect(id == first || err != nil, "the retry posts nothing")
	unmet.Bound(t, id == first, "the retry gives %v, %v, want %v", id, err, first)
}
