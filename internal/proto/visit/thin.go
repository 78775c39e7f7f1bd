package visit

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// A page is of use only once all of it has come, and all lower pages. On a thin line that may take longer than any wake, since
// several pages share the line. So a member stores that its lowest page was slow, and begins its next wake with single, small ones.

const (
	// slowPage is how long the lowest page may take.
	slowPage = 750 * time.Millisecond
	// Small pages begin at smallestPage bytes, and double until they have the usual size.
	smallestPage = 4 << 10
)

// thinning is the state of that in one wake.
type thinning struct {
	// small is the size of the next page while they are small, and otherwise 0.
	small int
	// asked is true once a page has been asked for, and proven once the lowest of usual ones has come.
	asked, proven bool
}

// nextPage returns how many pages may be on their way, and how many heights the next one spans from a height.
func (v *Visitor) nextPage(from uint64) (room int, heights uint64) {
	if !v.asked && v.member.Thin() {
		v.small = smallestPage
	}
	if v.asked = true; v.small == 0 {
		return maxPulls, v.stride(pageBytes)
	}
	// The size of a height is unknown at first, and the heights just under the log's top bring little.
	growth, top := uint64(v.small/smallestPage), v.member.Top()
	return 1, min(v.stride(v.small), growth*growth*growth) + min(max(top+1, from)-from, firstDepth)
}

// noteSlowPage is called while pages are on their way.
func (v *Visitor) noteSlowPage(now mono.Time) {
	if !v.proven && len(v.pulls) > 0 && now.Sub(v.pulls[0].askedAt) >= slowPage && !v.member.Thin() {
		v.member.SetThin(true)
	}
}

// notePage takes one that has come. The line counts as thin until a usual page has been of use, or a pass has ended.
func (v *Visitor) notePage(p *pull) {
	v.proven = v.proven || v.small == 0 && p.from.Height <= v.reached()
	if v.small *= 2; v.small >= pageBytes {
		v.small = 0
	}
	if (v.proven || len(v.pulls)+len(v.spans) == 0) && v.member.Thin() {
		v.member.SetThin(false)
	}
}
