package visit

import (
	"cmp"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
)

// A page is of use only once all of it has come, and all lower pages. On a thin line that may take longer than any wake, since
// several pages share the line. So a member stores that its lowest page was slow, and begins its next wake with single, small ones.
// The same goes for the pages of its deposits.

const (
	// slowPage is how long the lowest page may take.
	slowPage = 750 * time.Millisecond
	// Small pages begin at smallestPage bytes, and grow until they have the usual size.
	smallestPage = 4 << 10
	// From a round trip of farTrip, the next wake tries usual pages again once small ones have brought farBytes.
	farTrip, farBytes = 200 * time.Millisecond, 32 << 10
)

// thinning is the state of that in one wake.
type thinning struct {
	// small is the size of the next page while they are small, and otherwise 0.
	small int
	// asked is true once a page has been asked for, and proven once the line has shown that it is not thin.
	asked, proven bool
	// idleTrip is the round trip before the first, and brought counts the bytes of all.
	brought  int
	idleTrip time.Duration
}

// nextPage returns how many pages may be on their way, and how many heights the next one spans from a height.
func (v *Visitor) nextPage(from uint64) (room int, heights uint64) {
	if !v.asked && v.member.Thin().Down {
		v.small = smallestPage
	}
	v.idleTrip = cmp.Or(v.idleTrip, v.Sessions.Trip())
	v.density = cmp.Or(v.density, float64(v.member.Thin().Density))
	if v.asked = true; v.small == 0 {
		return maxPulls, v.stride(pageBytes)
	}
	// The size of a height is unknown at first, and the heights just under the log's top bring little.
	growth, top := uint64(v.small/smallestPage), v.member.Top()
	if heights = v.stride(v.small); v.member.Thin().Density == 0 {
		heights = min(heights, growth*growth*growth)
	}
	return 1, heights + min(max(top+1, from)-from, firstDepth)
}

// noteSlowPage is called while pages are on their way.
func (v *Visitor) noteSlowPage(now mono.Time) {
	if !v.proven && len(v.pulls) > 0 && now.Sub(v.pulls[0].askedAt) >= slowPage {
		v.noteThin(func(t *folder.Thin) { t.Down = true })
	}
}

// notePage takes one that has come with so many bytes.
func (v *Visitor) notePage(p *pull, bytes int) {
	v.proven = v.proven || v.small == 0 && bytes >= farBytes && p.from.Height <= v.reached()
	if v.small > 0 && bytes > 4*v.small { // it was one long message, and so would the next ones be
		v.small = bytes * 3 / 2
	}
	v.judgeLine(bytes)
	v.small = unlessUsual(2 * v.small)
}

// judgeLine follows a page or a part. The line counts as thin until a long, usual page has been of use, or no pass is left. A far line
// is soon given another try, since its pages are slow even if it is wide, and single ones leave it idle.
func (v *Visitor) judgeLine(bytes int) {
	v.brought += bytes
	wide := v.small > 0 && v.idleTrip >= farTrip && v.brought >= farBytes
	if v.proven = v.proven || wide; v.proven {
		v.noteThin(func(t *folder.Thin) { t.Down = false })
	}
}

// unlessUsual returns the size of a small page, or 0 if it has reached the usual one.
func unlessUsual(bytes int) int {
	if bytes >= pageBytes {
		return 0
	}
	return bytes
}

func (v *Visitor) noteThin(change func(*folder.Thin)) {
	thin := v.member.Thin()
	if change(&thin); thin != v.member.Thin() {
		v.member.SetThin(thin)
	}
}

// uploads is thinning for deposits.
type uploads struct {
	small int
	// since is when the first long page was sent, or 0.
	since mono.Time
}

func (v *Visitor) resetUploads() {
	if v.uploads = (uploads{}); v.member.Thin().Up {
		v.uploads.small = smallestPage
	}
}

// uploadBytes returns the size of a deposit's next page.
func (v *Visitor) uploadBytes() int { return cmp.Or(v.uploads.small, pageBytes) }

// noteReceipt takes the answer to a deposit. Long is true if that had a long page.
func (v *Visitor) noteReceipt(long bool) {
	if long {
		v.uploads.small = unlessUsual(v.uploads.small * 4 / 3) // each page may go to all three
	}
}

func (v *Visitor) tickUploads(now mono.Time) {
	sends := v.deposit != nil && v.uploading(v.deposit) || v.fill != nil && v.uploading(v.fill)
	switch {
	case sends && v.uploads.since == 0:
		v.uploads.since = now
	case sends && now.Sub(v.uploads.since) >= slowPage:
		v.noteThin(func(t *folder.Thin) { t.Up = true })
	case v.deposit == nil && v.fill == nil && len(v.rounds) == 0 && !v.wanted:
		v.uploads = uploads{}
		v.noteThin(func(t *folder.Thin) { t.Up = false })
	}
}
