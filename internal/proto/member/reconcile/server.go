package reconcile

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// scan returns the lowest IDs of the log in a span, up to limit. With an error some may be left out.
func (r *Reconciler) scan(span frame.Span, limit int) (ids []wire.ID, err error) {
	for from, step := span.From, frame.PageSize+1; len(ids) < limit; step *= 4 {
		step = min(step, limit-len(ids))
		room := len(ids) + step
		ids, err = r.view.List(from, span.To.Height+1, slices.Grow(ids, step)[:len(ids):room])
		if end, _ := slices.BinarySearchFunc(ids, span.To, wire.ID.Compare); end < room || err != nil {
			return ids[:end], err
		}
		from = ids[room-1].Next()
	}
	return ids, nil
}

// sum returns the fingerprint of some IDs. An author can make two sets with one sum, and so hide a bundle from
// a comparison. It is then fetched by its cite.
func sum(ids []wire.ID) (total uint64) {
	for _, id := range ids {
		total += id.Prefix()
	}
	return total
}

// between returns the shortest bound that is above low and at most high.
func between(low, high wire.ID) wire.ID {
	bound := wire.ID{Height: high.Height}
	for i := 0; bound.Compare(low) <= 0; i++ {
		bound.Hash[i] = high.Hash[i]
	}
	return bound
}

// Compare answers a neighbour's comparison from the lowest range up, until the pages are used.
func (r *Reconciler) Compare(now mono.Time, from *mesh.Peer, c frame.Compare) {
	bucket := &r.links.At(from).scanned
	if bucket.Left(now, scanLimit) <= 0 {
		r.OverQuota++
		return
	}
	var verdicts []frame.Verdict
	room, scanned := c.Pages*frame.PageSize, 0
	for _, theirs := range c.Ranges {
		if room <= 0 || scanned >= maxScanned {
			break
		}
		// One more than twice their count shows that a listing is mostly news to them.
		ids, err := r.scan(theirs.Span, max(room, 2*theirs.Count)+1)
		if scanned += frame.PageSize + len(ids); err != nil { // a short list would say that there is no more
			break
		}
		switch last := len(verdicts) - 1; {
		case len(ids) > 0 && (len(ids) != theirs.Count || sum(ids) != theirs.Sum):
			if len(ids) > frame.PageSize && len(ids) <= 2*theirs.Count {
				verdicts = append(verdicts, frame.Verdict{Flags: frame.VerdictSplit, Span: theirs.Span})
			} else {
				verdicts, room = appendPages(verdicts, theirs.Span, ids, room), room-len(ids)
			}
		case last >= 0 && verdicts[last].Flags == 0 && verdicts[last].To == theirs.From:
			verdicts[last].To = theirs.To
		default:
			verdicts = append(verdicts, frame.Verdict{Span: theirs.Span})
		}
	}
	bucket.Spend(now, scanLimit, scanned)
	for i, v := range verdicts {
		if v.Serial = c.Serial; i == len(verdicts)-1 {
			v.Flags |= frame.VerdictLast
		}
		r.scratch = v.Append(r.scratch[:0])
		r.Bytes += uint64(len(r.scratch))
		r.out.Send(now, from, pace.Terms{Class: pace.Answer, Life: 4 * from.Timeout()}, r.scratch)
	}
}

// appendPages lists ids, which are the lowest of a span, until room is used.
func appendPages(verdicts []frame.Verdict, span frame.Span, ids []wire.ID, room int) []frame.Verdict {
	for len(ids) > 0 && room > 0 {
		count := 1
		for count < min(len(ids), frame.PageSize, room) && ids[count].Height-ids[count-1].Height <= frame.MaxRise {
			count++
		}
		page := frame.Verdict{Span: span, IDs: ids[:count]}
		if count < len(ids) {
			page.To = between(ids[count-1], ids[count])
		}
		verdicts, span.From, ids, room = append(verdicts, page), page.To, ids[count:], room-count
	}
	return verdicts
}
