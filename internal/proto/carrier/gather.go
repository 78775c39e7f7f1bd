package carrier

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
)

const (
	// maxHeads is the most heads that one bundle cites: a fifth of its room, when many members return at once.
	maxHeads = 64
	// bundleHeader is the most that a packed bundle takes besides cites and messages, and a message besides
	// deps and payload.
	bundleHeader = 106
	// shortIndexes is how many cites and messages a bundle can have while a dep takes one byte, and not two.
	shortIndexes = 128
	// reordering is how long after a message the one before it may still come.
	reordering = 30 * time.Millisecond
	// maxAsked is the most deps that one request names.
	maxAsked = 4
)

// askLimit is the requests a second that a carrier sends to authors.
var askLimit = flow.Limit{Rate: 60, Burst: 20}

// citeSize returns the bytes that a bundle takes to cite id.
func citeSize(id wire.ID) int { return len(wire.AppendID(make([]byte, 0, 2*wire.HashSize), id)) }

// lineUp orders the pool by each author's first message, then each one's second, and so on. So a backlog
// delays only its own author. Copies of solo messages go before all, so that they are held before they are cited.
func (d *duty) lineUp() {
	slices.SortStableFunc(d.pool, func(a, b pooled) int { return cmp.Compare(a.message.ID.Height, b.message.ID.Height) })
	ahead := make(map[wire.Key]int, len(d.pool))
	for i := range d.pool {
		if p := &d.pool[i]; p.role == frame.RoleOnlooker {
			p.round = -1
		} else {
			p.round = ahead[p.message.Publisher]
			ahead[p.message.Publisher]++
		}
	}
	slices.SortStableFunc(d.pool, func(a, b pooled) int { return cmp.Compare(a.round, b.round) })
}

// askForDeps asks the author of p for the deps that have not come: its previous message, if all copies of
// that were lost, or solo messages that it has seen. All that the author writes waits for them.
func (d *duty) askForDeps(p *pooled) {
	now := d.links.Now
	if !p.from.IsValid() || now.Sub(p.at) < reordering || now.Sub(p.askedAt) < d.lag() || !d.asking.Take(now, askLimit, 1) {
		return
	}
	p.askedAt = now
	letter, count := d.links.Scratch(), 0
	for _, dep := range slices.Backward(p.message.Messages[0].Deps) {
		if count < maxAsked && d.place(dep) < 0 && !d.host.Has(dep) {
			letter, count = frame.Want{ID: dep}.Append(letter), count+1
		}
	}
	if count > 0 {
		d.links.Post(p.from, letter)
	}
}

// gather picks the messages for one bundle, each after its deps, and the heads to cite besides.
func (d *duty) gather() (heads []wire.ID, messages []*wire.Message, full bool) {
	d.lineUp()
	heads = slices.DeleteFunc(slices.Clone(d.host.Heads()), func(head wire.ID) bool {
		at := d.place(head)
		return at >= 0 && d.turn(d.pool[at]) <= d.links.Now
	})
	heads = heads[:min(len(heads), maxHeads)]
	named, size, deps := slices.Clone(heads), bundleHeader, 0 // named is what is cited or held
	for _, head := range heads {
		size += citeSize(head) + 2
	}
	for i, p := range d.pool {
		m := &p.message.Messages[0]
		if d.turn(p) > d.links.Now {
			continue
		}
		known, grown, met := len(named), size+bundleHeader+len(m.Payload), true
		for _, dep := range m.Deps {
			if met && !slices.Contains(named[:known], dep) {
				named, grown, met = append(named, dep), grown+citeSize(dep), d.host.Has(dep)
			}
		}
		if !met && p.round == 0 {
			d.askForDeps(&d.pool[i])
		}
		indexes := deps + len(m.Deps)
		if len(named) >= shortIndexes {
			indexes *= 2
		}
		if met && grown+indexes <= piece.MaxStriped {
			named, size, deps, messages = append(named, m.ID), grown, deps+len(m.Deps), append(messages, m)
			continue
		}
		if named, full = named[:known], full || met; full && size+deps+2*bundleHeader > piece.MaxStriped {
			break
		}
	}
	return heads, messages, full
}
