package history_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
)

func TestAParkedMessageThatDefersAGapIsUnpacked(t *testing.T) {
	p, a := newPlay(t, at(5, 8), frame.Forgot)
	a.enclosed, a.consents = at(5), true
	if p.run(55*time.Second, func() bool { return a.Unpack }); !a.Unpack {
		t.Error("the message and the gap wait for each other")
	}
}
