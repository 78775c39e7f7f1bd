package rpc

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed"
)

// A page of a deposit is of use only once all of it has reached a keeper. On a thin line that may take longer than any wake. So a
// member stores that a page was slow, and begins its next wake with small ones.

const (
	// slowPage is how long a page may take.
	slowPage = 750 * time.Millisecond
	// Small pages begin at smallestPage bytes, and grow until they have the usual size.
	smallestPage = 4 << 10
	// uplinkCheck is how often a channel looks whether another's long upload has ended.
	uplinkCheck = 100 * time.Millisecond
	// An upload crawls if its round trip is crawlingTrip more than crawlFactor times that to another keeper.
	crawlingTrip, crawlFactor = 100 * time.Millisecond, 4
)

// unlessUsual returns the size of a small page, or 0 if it has reached the usual one.
func unlessUsual(bytes int) int {
	if bytes >= pageBytes {
		return 0
	}
	return bytes
}

func (v *Client) noteThin(change func(*folder.Thin)) {
	thin := v.member.Thin()
	if change(&thin); thin != v.member.Thin() {
		v.member.SetThin(thin)
	}
}

// uploads is the state of that in one wake.
type uploads struct {
	// small is the size of the next page while they are small, and otherwise 0.
	small int
	// since is when the first long page was sent, or 0.
	since mono.Time
	// backlogTo is the height of the last message that was unkept when the wake began.
	backlogTo uint64
	// waits is true while another channel has the uplink.
	waits bool
	// fillsLine is true while a long page is on its way to a keeper that has answered, on a line on which pages have been slow.
	fillsLine bool
}

func (v *Client) resetUploads() {
	if v.uploads = (uploads{}); v.member.Thin().Up {
		v.uploads.small = smallestPage
	}
	v.uploads.backlogTo = v.lastUnkept()
}

// lastUnkept returns the height of the member's last unkept message, or 0.
func (v *Client) lastUnkept() uint64 {
	messages, _ := v.member.Unkept(math.MaxInt)
	if len(messages) == 0 {
		return 0
	}
	return messages[len(messages)-1].ID.Height
}

// UploadsBacklog reports whether long pages of what the member wrote before this wake are getting to the keepers.
// If it linked meanwhile, each neighbour and each keeper would fetch all of that from it again.
func (v *Client) UploadsBacklog() bool {
	d := v.deposit
	return d != nil && !d.stuck && !d.surplus && d.last().ID.Height <= v.uploads.backlogTo && GoesToOne(d.messages)
}

// watchUpload gives a long page its deadline, which only the acknowledgements of its bytes renew. When that passes, the page goes
// to another keeper too. So it does if the keeper is far slower than another, which shows that the member's own line is not the cause.
func (v *Client) watchUpload(now mono.Time, d *deposit, seat int) {
	s, call := &d.shares[seat], d.voters[seat].call
	s.trip = cmp.Or(call.Trip(), s.trip)
	if !s.long {
		s.interrupted, s.movedAt = false, now
		return
	}
	outpaces := func(other share) bool { return other.trip > 0 && s.trip > crawlingTrip+crawlFactor*other.trip }
	if call.Uploading() && !slices.ContainsFunc(d.shares[:], outpaces) || v.queued(now, seat) || v.reader.Late {
		s.movedAt = now
	}
	if v.Gate != nil && call.Uploading() && call.Trip() > 0 && !s.interrupted {
		v.Gate.uploadAt = now
	}
	if now.Sub(s.movedAt) >= slowPage {
		v.Intake.Pace = feed.Pace{Slow: v.keepers[seat].Key}
	}
	if !s.interrupted && (v.failing(seat) || now.Sub(s.movedAt) >= patience) {
		s.interrupted = true
		for other := range d.voters {
			d.voters[other].againAt = now
		}
		v.tickBy(now)
	}
}

// awaitsUplink reports whether long messages must wait for another channel's. On a thin line, pages that share it all miss the end of a short wake.
func (v *Client) awaitsUplink(now mono.Time, messages []*wire.Bundle) bool {
	g := v.Gate
	if g == nil || !GoesToOne(messages) {
		return false
	}
	g.nextUploaders = slices.DeleteFunc(g.nextUploaders, func(c *Client) bool { return c != v && (!c.awake || !c.uploads.waits) })
	other := g.uploader
	if other == nil || other.deposit == nil || other.deposit.stuck {
		other = v
		if len(g.nextUploaders) > 0 && g.nextUploaders[0] != v { // or a channel with a backlog would keep the line from page to page
			other = g.nextUploaders[0]
			other.tickBy(now)
			other.Touch()
		}
	}
	if other == v {
		g.uploader, g.nextUploaders = v, slices.DeleteFunc(g.nextUploaders, func(c *Client) bool { return c == v })
		return false
	}
	v.uploads.waits = v.member.Thin().Up || other.member.Thin().Up || g.Place.Width > 0
	if v.uploads.waits {
		v.tickBy(now.Add(uplinkCheck))
	}
	if v.uploads.waits && !slices.Contains(g.nextUploaders, v) {
		g.nextUploaders = append(g.nextUploaders, v)
	}
	return v.uploads.waits
}

// uploads reports whether some channel's long upload is getting further.
func (g *Gate) uploads(now mono.Time) bool {
	return g != nil && g.uploadAt != 0 && now.Sub(g.uploadAt) < slowPage
}

// uploadBytes returns the size of a deposit's next page.
func (v *Client) uploadBytes() int { return cmp.Or(v.uploads.small, pageBytes) }

// noteReceipt takes the answer to a deposit. Long is true if that had a long page.
func (v *Client) noteReceipt(long bool) {
	if long {
		v.uploads.small = unlessUsual(v.uploads.small * 4 / 3) // each page may go to all three
	}
}

func (v *Client) tickUploads(now mono.Time) {
	sends := v.deposit != nil && v.uploading(v.deposit) || v.fill != nil && v.uploading(v.fill)
	switch v.uploads.fillsLine = sends && v.member.Thin().Up && v.Sessions.Silence(now) < patience; {
	case sends && v.uploads.since == 0:
		v.uploads.since = now
	case sends && now.Sub(v.uploads.since) >= slowPage:
		v.noteThin(func(t *folder.Thin) { t.Up = true })
	case v.deposit == nil && !v.uploads.waits && v.fill == nil && len(v.rounds) == 0 && !v.wanted:
		v.uploads = uploads{}
		v.noteThin(func(t *folder.Thin) { t.Up = false })
	}
}
