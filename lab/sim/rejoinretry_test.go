package sim

import (
	"errors"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

func TestARetryUnderAKnownKeyWorksWhileARejoinedNodeRecovers(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	first := ann.sendWhenFree(time.Minute, "key", "hello")
	s.allArrive(time.Minute)
	ann.quit()
	bob.kill()
	ann.comeBack()
	s.expect(ann.isBusy(), "a new message waits for the recovery")
	id, err := ann.send("key", "hello")
	s.expect(err == nil && id == first, "the retry gives the first ID, and not %v, %v", id, err)
	s.expect(ann.channel.State(id) == engine.StateConfirmed, "its state is confirmed, so the app does not send it anew")
	_, err = ann.send("key", "another text")
	s.expect(errors.Is(err, engine.ErrKeyReused), "the key is refused with another text: %v", err)
	bob.restart()
	ann.hears(5*time.Minute, first)
	s.expect(ann.copies("hello") == 1 && bob.copies("hello") == 1, "both have the text once")
}
