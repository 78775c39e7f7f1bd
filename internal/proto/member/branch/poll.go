package branch

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/member/election"
)

// answer is what one author's last hand-over has shown.
type answer struct {
	author election.Route
	at     mono.Time
	holds  bool
}

// Poll notes whether an author holds the branch, and reports whether nearly all recent ones do.
func (m *Merge) Poll(now mono.Time, author election.Route, holds bool) bool {
	m.answers = slices.DeleteFunc(m.answers, func(a answer) bool { return a.author == author || now.Sub(a.at) > pollMemory })
	m.answers = append(slices.Delete(m.answers, 0, max(0, len(m.answers)+1-polled)), answer{author, now, holds})
	for len(m.answers) > stragglers && now.Sub(m.answers[0].at) > freshAnswer {
		m.answers = slices.Delete(m.answers, 0, 1)
	}
	lacking := 0
	for _, a := range m.answers {
		if !a.holds {
			lacking++
		}
	}
	return lacking <= len(m.answers)/stragglers
}
