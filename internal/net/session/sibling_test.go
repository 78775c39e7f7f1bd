package session

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link/linktest"
)

// A keeper has one poll out at a time, and takes a sibling for silent after 5 s. Their delay under load is their own queues', not their line's.
func TestLongCallsBetweenKeepersTakeFewRoundTripsThoughBothAreLate(t *testing.T) {
	l := newLine(1, linktest.Unsigned{})
	l.mbit = 1000
	l.ends[phone].Handler = func(mono.Time, Request) {}
	l.ends[server].Call(l.now, &Call{To: Server{l.ends[phone].self.key, addrs[phone]}, Done: func(mono.Time, []byte) {}})
	for round := range 40 {
		if l.extra = time.Duration(min(max(round-10, 0), 16)) * 25 * time.Millisecond; round > 10 {
			l.loss = 0.05
		}
		if took := l.call(t, 0, 40<<10); took > 8*time.Second { // the poll's arrival halves the silence
			t.Fatalf("40 KB each way took %v, with %v more delay each way", took, l.extra)
		}
	}
}

func TestADescriptionShowsACallThatWaits(t *testing.T) {
	l := newLine(1, linktest.Unsigned{})
	to := Server{l.ends[server].self.key, addrs[server]}
	l.ends[server].Handler = func(mono.Time, Request) {}
	l.ends[phone].Call(l.now, &Call{To: to, Request: []byte{0x40, 0}})
	l.run(time.Second, nil)
	if text := l.ends[phone].Describe(l.now, to); !strings.HasPrefix(text, "1 calls, 40 of 2 bytes for 1s; out: heard") {
		t.Error(text)
	}
	if text := l.ends[server].Describe(l.now, Server{l.ends[phone].self.key, addrs[phone]}); !strings.HasPrefix(text, "no calls; in: heard") {
		t.Error(text)
	}
}
