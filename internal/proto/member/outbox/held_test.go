package outbox_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

// heldBy has one neighbour hold every message for a time, while another member is dialled in vain.
func (s *script) heldBy(d time.Duration) {
	s.unreached = true
	for range d / (500 * time.Millisecond) {
		s.receipt(0, frame.Receipt{ID: s.sent[len(s.sent)-1]})
		s.wait(500 * time.Millisecond)
	}
}

// restarted returns the outbox of the next run, whose clock starts at zero.
func (s *script) restarted(t *testing.T) *script {
	next := newScript(t, 1, 0)
	next.now, next.had, next.sent, next.stored = 1, s.had, s.sent, s.stored
	next.Up(next.now, next.peers)
	if len(s.stored) > 0 {
		next.Resume(s.stored[len(s.stored)-1])
	}
	for _, id := range s.sent {
		next.Restore(&wire.Bundle{ID: id}, false)
	}
	next.Committed(next.now, next.peers)
	return next
}

func (s *script) sleep(keepersRefuse bool) {
	s.EndStay(s.now, s.peers, keepersRefuse, func(change func(*folder.Settings)) {
		var settings folder.Settings
		change(&settings)
		s.stored = append(s.stored, settings.Held)
	})
}

func TestWaitForReceiptsAddsUpOverStaysOfHalfASecond(t *testing.T) {
	s := newScript(t, 1, 3)
	for range 19 {
		s = s.restarted(t)
		s.heldBy(500 * time.Millisecond)
		s.expect("they have waited for under ten seconds")
		s.sleep(false)
	}
	s = s.restarted(t)
	s.heldBy(500 * time.Millisecond)
	s.expect("they have waited long enough", s.sent...)
}

func TestWaitForReceiptsAddsUpOverRuns(t *testing.T) {
	s := newScript(t, 1, 100)
	for range 3 {
		s = s.restarted(t)
		s.heldBy(3 * time.Second)
		s.expect("they have waited for under ten seconds")
	}
	s = s.restarted(t)
	s.say(1)
	s.heldBy(3 * time.Second)
	s.expect("all but the new one have waited long enough", s.sent[:100]...)
	if len(s.stored) > 11+4*3 { // once a second, and three times more in the first half second of each run
		t.Errorf("the wait was stored %d times", len(s.stored))
	}
}

func TestWaitOfARunsOwnMessagesIsNotStored(t *testing.T) {
	s := newScript(t, 1, 3)
	s.heldBy(11 * time.Second)
	if s.expect("they have waited long enough", s.sent...); len(s.stored) > 0 {
		t.Errorf("the wait was stored %d times", len(s.stored))
	}
}

func TestWaitBehindARefusedMessageAddsUpOverRuns(t *testing.T) {
	s := newScript(t, 1, 2)
	s.stored = []folder.Held{{First: s.sent[0], Last: s.sent[0], For: 10 * time.Second}}
	for run := 0; run < 6 && len(s.confirmed) == 0; run++ {
		s = s.restarted(t)
		s.unreached = true
		s.receipt(0, frame.Receipt{ID: s.sent[0], From: 2, Skipped: true})
		for range 4 {
			s.receipt(0, frame.Receipt{ID: s.sent[1], From: 2})
			s.wait(500 * time.Millisecond)
		}
		s.sleep(true)
	}
	s.expect("the second has waited for twelve seconds", s.sent[1])
}
