package nodetest

import (
	"fmt"
	"testing"

	"kestrel.example/skein"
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

// Mention sends a text that mentions another member, and waits until it is kept.
func (m *Member) Mention(text string, other *Member) skein.ID {
	id := Must(m.SendDraft(Context(m.t), skein.Draft{Payload: []byte(text), Mentions: []skein.Key{other.Node.Key()}})).ID
	Check(m.WaitKept(Context(m.t), id))
	return id
}
