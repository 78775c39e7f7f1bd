package session

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

func TestACallerInLineMakesANewHelloOnlyForACallThatCanGoInIt(t *testing.T) {
	for early, want := range []int{1, 2} {
		l, to := busyLine()
		l.ends[phone].Call(l.now, &Call{To: to, Done: func(mono.Time, []byte) {}})
		l.run(time.Second, nil)
		l.ends[phone].Call(l.now, &Call{To: to, Early: early, Done: func(mono.Time, []byte) {}})
		l.run(30*time.Second, nil)
		hellos := map[id]bool{}
		for _, packet := range l.sent[phone] {
			hellos[id(packet[1:])] = true
		}
		if len(hellos) != want {
			t.Errorf("with Early %d it has made %d hellos", early, len(hellos))
		}
	}
}
