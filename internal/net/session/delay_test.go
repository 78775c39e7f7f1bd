package session

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

func TestASessionRegainsItsSpeedOnALongerRoute(t *testing.T) {
	l := newLine(1, link.Secure{})
	l.call(t, 0, 200_000)
	l.extra = 40 * time.Millisecond
	for end := l.now.Add(10 * time.Second); l.now < end; {
		l.call(t, 0, 50_000)
	}
	if took := l.call(t, 0, 200_000); took > 3*time.Second {
		t.Errorf("200 KB each way took %v", took)
	}
}

func TestJitterIsNoQueue(t *testing.T) {
	var d delay
	l, queued := newLine(1, link.Secure{}), 0
	for i := range 1000 {
		if d.queues(mono.Time(1+i), time.Duration(80+l.rand.IntN(200))*time.Millisecond) {
			queued++
		}
	}
	if queued > 250 {
		t.Errorf("%d of 1,000 round trips showed a queue", queued)
	}
}

func TestAQueueThatGrowsIsNoJitter(t *testing.T) {
	var d delay
	for i := range 100 {
		if queued := time.Duration(2*i) * time.Millisecond; !d.queues(mono.Time(1+i), 80*time.Millisecond+queued) && queued > 60*time.Millisecond {
			t.Fatalf("a queue of %v did not show", queued)
		}
	}
}
