package push

import (
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/latency"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
)

// causeLife is for how long a failure is reported although later pushes succeed.
const causeLife = time.Minute

// limit paces a keeper's pushes, since each brings a phone to all three keepers.
var limit = flow.Limit{Rate: 5000, Burst: 500}

// Report is what has become of a keeper's pushes.
type Report struct {
	Outcomes [Gone + 1]uint64
	// Cause is that of the last failure, unless pushes have been succeeding for a while.
	Cause string
	// Posts holds the time of each post. Waiting counts the channels that are in line for their first try.
	Posts   latency.Histogram
	Waiting int
}

// A post to an endpoint that hangs is in flight until it times out. So the retries of unanswered posts have a lane of their own,
// where they cannot hold up the pushes to other devices.
type laneID int

const (
	mainLane laneID = iota
	retryLane
	laneCount
)

// lane holds the channels that wait for their turn, and limits their posts in flight.
type lane struct {
	line   []*Pusher
	window window
}

// Sender shares a keeper's gateway among its channels, which take turns.
type Sender struct {
	gateway Gateway
	jobs    *offload.Queue
	lanes   [laneCount]lane
	bucket  flow.Bucket

	report   Report
	failedAt mono.Time
}

// NewSender returns a sender that runs each post as a job.
func NewSender(gateway Gateway, jobs *offload.Queue) *Sender {
	s := &Sender{gateway: gateway, jobs: jobs}
	s.lanes[retryLane].window.repeats = true
	return s
}

// Report returns the present one. The sender may be nil.
func (s *Sender) Report() Report {
	if s == nil {
		return Report{}
	}
	report := s.report
	report.Waiting = len(s.lanes[mainLane].line)
	return report
}

func (s *Sender) post(began mono.Time, id laneID, push Push, done func(mono.Time, Result)) {
	var result Result
	l := &s.lanes[id]
	flight := l.window.begin(began)
	s.jobs.Start(offload.Job{Waits: true, Run: func() { result = s.gateway.Post(push) }, Done: func(now mono.Time) {
		inTime := l.window.end(now, flight, result.Outcome != Unanswered)
		if inTime {
			s.lanes[retryLane].window.overtake(flight)
		}
		s.report.Posts.Observe(now.Sub(began))
		s.count(now, result)
		done(now, result)
		if s.pump(now, id); len(l.line) > 0 {
			l.line[0].wake(now)
		}
	}})
}

func (s *Sender) count(now mono.Time, result Result) {
	if s.report.Outcomes[result.Outcome]++; result.Outcome != Sent {
		s.report.Cause, s.failedAt = result.Cause, now
	} else if now.Sub(s.failedAt) >= causeLife {
		s.report.Cause = ""
	}
}

// pump begins as many pushes of a lane as it may, and returns when it may begin more, unless the end of one comes first.
func (s *Sender) pump(now mono.Time, id laneID) mono.Time {
	l := &s.lanes[id]
	for len(l.line) > 0 {
		if at := l.window.roomAt(now); at > now {
			return at
		}
		if s.bucket.Left(now, limit) <= 0 {
			return s.bucket.Refilled(now, limit)
		}
		p := l.line[0]
		if l.line = l.line[1:]; p.barred(now) {
			p.inLine[id] = false
			p.channel.Touch()
			continue
		}
		if len(p.queues[id]) > 0 && p.postNext(now, id) {
			s.bucket.Spend(now, limit, 1)
		}
		if p.inLine[id] = len(p.queues[id]) > 0; p.inLine[id] {
			l.line = append(l.line, p)
		}
	}
	return mono.Never
}
