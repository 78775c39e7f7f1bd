package gossip

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
)

func TestTuningChangesOnlyWhatItNames(t *testing.T) {
	want, err := ParseTuning("")
	if err != nil {
		t.Fatal(err)
	}
	want.IDBytes, want.Batch, want.IDontWant, want.Score = 8, 20*time.Millisecond, true, false
	if got, err := ParseTuning("id=8,batch=20ms,idontwant,score=false"); err != nil || got != want {
		t.Errorf("got %+v, %v, want %+v", got, err, want)
	}
}

func TestBadTuningNamesItsCause(t *testing.T) {
	for text, cause := range map[string]string{
		"colour=red": "not defined", "id=33": "id must", "batch=20": "invalid value", "batch=-1s": "negative",
		"heartbeat=0s": "above 0", "degree=9": "degree must", "degree=0": "degree must",
	} {
		if _, err := ParseTuning(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want %q", text, err, cause)
		}
	}
}

type recordingStream struct {
	network.Stream
	writes chan string
	err    error
}

func (s *recordingStream) Write(p []byte) (int, error) {
	s.writes <- string(p)
	return len(p), s.err
}

func TestBatchingJoinsTheWritesOfAnIntervalAndReportsAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 20 * time.Millisecond
		inner := &recordingStream{writes: make(chan string, 8)}
		s := newBatchingStream(inner, interval)
		defer s.end(nil)
		reused := make([]byte, 1)
		for _, reused[0] = range []byte("abcde") {
			if _, err := s.Write(reused); err != nil {
				t.Fatal(err)
			}
			time.Sleep(interval * 3 / 10)
		}
		time.Sleep(2 * interval)
		if got, want := []string{<-inner.writes, <-inner.writes, <-inner.writes}, []string{"a", "bcd", "e"}; !slices.Equal(got, want) {
			t.Errorf("wrote %q, want %q", got, want)
		}

		s = newBatchingStream(&recordingStream{writes: inner.writes, err: errors.ErrUnsupported}, interval)
		_, _ = s.Write(reused)
		time.Sleep(2 * interval)
		if _, err := s.Write(reused); !errors.Is(err, errors.ErrUnsupported) {
			t.Errorf("a write after a failure returned %v", err)
		}
	})
}
