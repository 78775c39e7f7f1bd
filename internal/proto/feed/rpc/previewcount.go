package rpc

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/preview"
)

// checked reports whether the member has checked the count of a summary's source, and otherwise asks that keeper to go further.
func (q *Query) checked(now mono.Time) bool {
	page := q.replies[q.source]
	if q.asked.Span != preview.Summary || q.asked.Enough == 0 {
		return true
	}
	if q.check == nil {
		if q.check = q.member.NewCheck(q.asked); page.Tally != nil {
			q.check.Take(&q.asked, page.Tally)
		}
	}
	next, source := q.check.Next(), &q.voters[q.source]
	switch {
	case next == nil || page.Tally == nil:
		q.check.Finish(page)
		return true
	case q.failing(q.source) || source.refusal != 0 && now.Sub(q.chosenAt) >= patience:
		q.shun(now)
	case source.ready(now, &q.channelCaller):
		q.ask(now, q.source, kindPreview, next.Append(nil), func(now mono.Time, rest *wire.Reader) {
			if reply := preview.ReadReply(rest, next); rest.Err() == nil && reply.Tally != nil {
				q.check.Take(next, reply.Tally)
				source.againAt, source.pause = now, 0
			} else {
				rest.Fail()
			}
		})
	}
	return false
}
