package front

import (
	"slices"
	"testing"
	"time"
)

func (b *bench) fallBehind() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.socketWait = 2 * longWait
}

func TestAFrontThatStaysBehindLetsAPhoneIn(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.fallBehind()
		b.call(aWatch)
		b.converse(2 * time.Second)
		select {
		case w := <-b.steps:
			if len(w.Requests) != 1 {
				t.Errorf("the engine got %d requests", len(w.Requests))
			}
		default:
			t.Errorf("no session has begun: %+v", b.Counts())
		}
	})
}

func TestAFrontThatIsBehindTakesABoundedShareOfEachKindOfHello(t *testing.T) {
	const resumingHello, flood = byte(0x28), 640
	for name, c := range map[string]struct {
		kinds []byte
		taken int
	}{
		"full":     {[]byte{sessionHello}, 10},
		"resuming": {[]byte{resumingHello}, 40},
		"both":     {[]byte{sessionHello, resumingHello}, 49},
	} {
		run(t, func(t *testing.T, b *bench) {
			b.fallBehind()
			b.bring(phoneAddr, slices.Repeat(c.kinds, flood/len(c.kinds))...)
			if taken := flood - int(b.Counts().TurnedAway); taken != c.taken {
				t.Errorf("%s: it took %d of %d hellos, not %d", name, taken, flood, c.taken)
			}
		})
	}
}
