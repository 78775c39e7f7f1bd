package nodetest

import (
	"fmt"
	"testing"
)

// Numbered returns the texts "m1", "m2" and so on, from one number up to and including another.
func Numbered(first, last int) (texts []string) {
	for i := first; i <= last; i++ {
		texts = append(texts, fmt.Sprint("m", i))
	}
	return texts
}

// NewBacklog returns a pair whose keepers have Ann's messages "m1" up to that count, all of which Bob has slept through.
func NewBacklog(t testing.TB, count int) KeptPair {
	p := NewKeptPair(t, "")
	p.Ann.Keep(Numbered(1, count)...)
	return p
}

// Keep sends the texts, and waits until they are kept.
func (m *Member) Keep(texts ...string) { Check(m.WaitKept(Context(m.t), m.Say(texts...))) }
