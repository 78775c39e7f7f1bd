package rpc

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/preview"
)

// splitting is a query's part in a skip.
type splitting struct {
	boundary *preview.Boundary // or nil
}

// Split takes the place of Tick for a member that skips ahead. It returns the boundary of the keeper whose log has come furthest, or an error.
// The query has then ended. One keeper's word will do, since a wrong boundary only costs gaps and late marks.
func (q *Query) Split(now mono.Time, previewed func() []wire.ID) (*preview.Boundary, error) {
	chosen, err := q.choose(now)
	switch {
	case err != nil || q.boundary != nil:
		q.Cancel()
	case !chosen:
	case q.failing(q.source) || q.voters[q.source].refusal != 0 && now.Sub(q.chosenAt) >= patience:
		if refusal := q.voters[q.source].refusal; !passing(refusal) && len(q.seats(func(seat int) bool { return q.shunned[seat] })) > 0 {
			q.Cancel()
			return nil, refusal
		}
		q.shun(now)
	case q.voters[q.source].ready(now, &q.channelCaller):
		ids := previewed()
		q.ask(now, q.source, kindSplit, preview.AppendList(nil, ids), func(_ mono.Time, rest *wire.Reader) {
			if boundary := preview.ReadBoundary(rest, ids); rest.Err() == nil {
				q.boundary = &boundary
			}
		})
	}
	return q.boundary, err
}

// SkippedAhead drops what the client was reading, and has it look again.
func (v *Client) SkippedAhead(now mono.Time) {
	if v.reader.Discard(); v.awake {
		v.hangUp(now)
		v.LostTouch(now)
	}
}
