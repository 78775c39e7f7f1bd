package front

import (
	"testing"
	"time"
)

func (b *bench) setWait(wait time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.socketWait = wait
}

// fallBehind has the front read its packets late from now on, and plays until it has found that this lasts.
func (b *bench) fallBehind() {
	b.setWait(2 * longWait)
	for range 3 {
		time.Sleep(longWait)
		b.bring(phoneAddr, sessionData)
	}
}

// useUpBurst brings hellos singly, since a copy of one whose handshake still waits would not count.
func (b *bench) useUpBurst() {
	for range 10 {
		b.bring(phoneAddr, sessionHello)
	}
}

func TestAFrontThatFallsBehindTurnsHellosAwayButSessionsThatStandGoOn(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.fallBehind()
		b.useUpBurst()
		before := b.Counts().TurnedAway
		if b.call(aWatch); b.Counts().TurnedAway != before+2 || b.Counts().Handshakes != 0 {
			t.Errorf("%+v", b.Counts())
		}
		b.setWait(0)
		b.converse(time.Second)
		<-b.steps
		b.fallBehind()
		if b.call(aWatch); len((<-b.steps).Requests) != 1 {
			t.Error("the session that stands was not served")
		}
	})
}

func TestAFrontThatStaysBehindLetsAPhoneIn(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.fallBehind()
		b.useUpBurst()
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
	for name, kinds := range map[string][]byte{"full": {sessionHello}, "resuming": {resumingHello}, "both": {sessionHello, resumingHello}} {
		run(t, func(t *testing.T, b *bench) {
			b.fallBehind()
			for range flood / len(kinds) {
				time.Sleep(time.Millisecond)
				b.bring(phoneAddr, kinds...)
			}
			if taken := flood - int(b.Counts().TurnedAway); taken < 2 || taken > 10 {
				t.Errorf("%s: it took %d of %d hellos", name, taken, flood)
			}
		})
	}
}
