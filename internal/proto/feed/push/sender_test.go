package push

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
)

// partlyHanging is a channel and a gateway. The gateway answers at once for the endpoint "healthy", and never for any other.
type partlyHanging struct {
	conferee
	last string
}

func (g *partlyHanging) Post(p Push) Result {
	if g.last = p.Endpoint; p.Endpoint == "healthy" {
		return Result{Outcome: Sent}
	}
	return Result{Outcome: Unanswered}
}

// pushesNews writes to 100 endpoints that hang, and a while later to a healthy one. It reports whether that is pushed in time.
func pushesNews(after, within time.Duration) bool {
	type post struct {
		offload.Job
		endsAt mono.Time
	}
	var (
		jobs    offload.Queue
		gateway partlyHanging
		pushers []*Pusher
		out     []post
	)
	now, sender := mono.Time(1), NewSender(&gateway, &jobs)
	write := func(endpoint string) {
		p := New(now, &gateway, sender, [][]byte{Subscription{Target: Target{Endpoint: endpoint}}.Append(nil)})
		p.sweep(now, 0, 1)
		pushers = append(pushers, p)
	}
	// run reports whether the healthy endpoint was pushed to within that time.
	run := func(d time.Duration) (pushed bool) {
		for end := now.Add(d); now < end; now = now.Add(100 * time.Millisecond) {
			out = slices.DeleteFunc(out, func(p post) bool {
				if p.endsAt <= now {
					p.Done(now)
				}
				return p.endsAt <= now
			})
			for _, p := range pushers {
				p.tickSweep(now)
			}
			for _, job := range jobs.Take() {
				job.Run()
				pushed, out = pushed || gateway.last == "healthy", append(out, post{job, now.Add(postTimeout)})
			}
		}
		return pushed
	}
	for i := range 100 {
		write(fmt.Sprint(i))
	}
	run(after)
	write("healthy")
	return run(within)
}

func TestRetriesToEndpointsThatHangHoldUpNoNews(t *testing.T) {
	if !pushesNews(3*time.Minute, time.Second) {
		t.Error("news for a healthy endpoint has waited for over a second")
	}
}

func TestFirstTriesToEndpointsThatHangHoldUpNoNews(t *testing.T) {
	for after, within := range map[time.Duration]time.Duration{0: 2500 * time.Millisecond, 3 * time.Second: 200 * time.Millisecond, 12 * time.Second: 200 * time.Millisecond} {
		if !pushesNews(after, within) {
			t.Errorf("%v after the news for 100 endpoints that hang, news for a healthy one has waited for over %v", after, within)
		}
	}
}
