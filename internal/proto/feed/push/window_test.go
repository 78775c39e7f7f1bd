package push

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

const postTimeout = 5 * time.Second

// drain posts through some keepers' windows until the gateway has taken count pushes. AnswerAt models the gateway.
// If fixed is true, the windows stay at their largest. It returns how long that took, and how many posts timed out.
func drain(keepers, count int, fixed bool, answerAt func(now mono.Time, post int) mono.Time) (took time.Duration, timeouts int) {
	type pending struct {
		window *window
		flight
		at mono.Time
	}
	var now mono.Time
	var out []pending
	windows := make([]window, keepers)
	for posts, left := 0, count; left > 0; {
		roomAt := mono.Never
		for i := range windows {
			if fixed {
				windows[i].size = maxWindow
			}
			for w := &windows[i]; w.roomAt(now) == now && len(out) < left; posts++ {
				out = append(out, pending{w, w.begin(now), min(answerAt(now, posts), now.Add(postTimeout))})
			}
			if len(out) < left {
				roomAt = min(roomAt, windows[i].roomAt(now))
			}
		}
		slices.SortStableFunc(out, func(a, b pending) int { return int(a.at - b.at) })
		next := out[0]
		if roomAt < next.at {
			now = roomAt
			continue
		}
		out, now = out[1:], next.at
		answered := now.Sub(next.beganAt) < postTimeout
		next.window.end(now, next.flight, answered)
		if answered {
			left--
		} else {
			timeouts++
		}
		if now.Sub(0) > time.Hour {
			break
		}
	}
	return now.Sub(0), timeouts
}

func TestASlowGatewayIsKeptBusyAndNoPostTimesOut(t *testing.T) {
	for _, rate := range []int{25, 100, 1000} {
		var freeAt mono.Time
		took, timeouts := drain(3, 60*rate, false, func(now mono.Time, _ int) mono.Time {
			freeAt = max(freeAt, now).Add(time.Second / time.Duration(rate))
			return freeAt.Add(20 * time.Millisecond)
		})
		if timeouts > 0 || took > 61*time.Second {
			t.Errorf("at %d a second, a minute's work takes %v, with %d timeouts", rate, took, timeouts)
		}
	}
}

func TestADistantGatewayGetsTheWholeWindow(t *testing.T) {
	for _, trip := range []time.Duration{20 * time.Millisecond, 2 * time.Second} {
		if took, _ := drain(1, 20*maxWindow, false, func(now mono.Time, _ int) mono.Time { return now.Add(trip) }); took > 24*trip {
			t.Errorf("with a round trip of %v, twenty full windows take %v", trip, took)
		}
	}
}

func TestEndpointsThatHangDoNotShrinkTheWindow(t *testing.T) {
	oneInTwentyHangs := func(now mono.Time, post int) mono.Time {
		if post%20 == 0 {
			return mono.Never
		}
		return now.Add(50 * time.Millisecond)
	}
	took, _ := drain(1, 10_000, false, oneInTwentyHangs)
	best, _ := drain(1, 10_000, true, oneInTwentyHangs)
	if t.Log(took, best); took > best+best/10 {
		t.Errorf("it takes %v, and with the largest window %v", took, best)
	}
}

// The gateway has no queue. It waits for a service behind it, which has become slow.
func TestAGatewayThatHasBecomeDistantKeepsTheWholeWindow(t *testing.T) {
	const trip = 1500 * time.Millisecond
	took, _ := drain(1, 20*maxWindow, false, func(now mono.Time, post int) mono.Time {
		if post < 16 {
			return now.Add(20 * time.Millisecond)
		}
		return now.Add(trip)
	})
	if took > 24*trip {
		t.Errorf("twenty full windows take %v", took)
	}
}

func TestManyKeepersShareASlowGateway(t *testing.T) {
	for _, keepers := range []int{1, 6, 21} {
		var freeAt mono.Time
		took, timeouts := drain(keepers, 120*100, false, func(now mono.Time, _ int) mono.Time {
			freeAt = max(freeAt, now).Add(time.Second / 100)
			return freeAt.Add(20 * time.Millisecond)
		})
		if timeouts > 0 || took > 121*time.Second {
			t.Errorf("with %d keepers, two minutes' work takes %v, with %d timeouts", keepers, took, timeouts)
		}
	}
}
