package front

import (
	"math/rand/v2"
	"testing"
	"time"
)

const resumingHello = byte(0x28)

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

// offer brings a hello of each kind, and counts those that are not turned away.
func (b *bench) offer(taken map[byte]int, kinds ...byte) {
	for _, kind := range kinds {
		before := b.Counts().TurnedAway
		if b.bring(phoneAddr, kind); b.Counts().TurnedAway == before {
			taken[kind]++
		}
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
	const flood = 640
	for name, kinds := range map[string][]byte{"full": {sessionHello}, "resuming": {resumingHello}, "both": {sessionHello, resumingHello}} {
		run(t, func(t *testing.T, b *bench) {
			b.fallBehind()
			taken := map[byte]int{}
			for range flood / len(kinds) {
				time.Sleep(time.Millisecond)
				b.offer(taken, kinds...)
			}
			if all := taken[sessionHello] + taken[resumingHello]; all < 2 || all > 10 || len(taken) < len(kinds) {
				t.Errorf("%s: of %d hellos it took %v, by kind", name, flood, taken)
			}
		})
	}
}

// The two kinds come in equal numbers, and in random order.
func TestAFrontThatStaysBehindShutsOutNeitherKindOfHello(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.fallBehind()
		b.useUpBurst()
		taken, chance := map[byte]int{}, rand.New(rand.NewPCG(1, 1))
		for range 2000 {
			time.Sleep(10 * time.Millisecond)
			b.offer(taken, [...]byte{sessionHello, resumingHello}[chance.IntN(2)])
		}
		// In 20 s the least rate admits 100.
		if full, resuming := taken[sessionHello], taken[resumingHello]; min(full, resuming) < 33 || full+resuming > 110 {
			t.Errorf("it took %d full hellos and %d resuming ones", full, resuming)
		}
	})
}
