package front

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/session"
)

// A phone that is told to ask again does so within 50 ms, and each such round costs a keeper a quarter of what storing the message would.
// Past its capacity it would spend most of its time on refusals. So it holds a deposit's refusal back until the ranks have changed.

// depositRest is for how long. It is the period of rpc.Rank.
const depositRest = time.Second

// postponed holds the deposits that are to be told to ask again, oldest first.
type postponed []restingCall

type restingCall struct {
	session.Request
	until mono.Time
}

// postpone reports whether the request's caller is told to ask again, now or later.
func (f *front) postpone(now mono.Time, c class, request session.Request) bool {
	if c != deposits || request.Early || len(f.postponed) >= room {
		return f.group.config.Board.Postpone(request)
	}
	request.Body = []byte{request.Body[0]} // the refusal needs only its kind
	f.postponed = append(f.postponed, restingCall{request, now.Add(depositRest)})
	return true
}

func (f *front) answerPostponed(now mono.Time) {
	for ; f.postponed.deadline() <= now; f.postponed[0], f.postponed = (restingCall{}), f.postponed[1:] {
		if request := f.postponed[0].Request; !f.group.config.Board.Postpone(request) {
			request.HangUp()
		}
	}
}

func (p postponed) deadline() mono.Time {
	if len(p) == 0 {
		return mono.Never
	}
	return p[0].until
}
