package blocked

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

func by(author byte, height uint64) *wire.Message {
	return &wire.Message{Author: wire.Key{author}, ID: wire.ID{Height: height}}
}

func covered(spans []Span, m *wire.Message) bool {
	read := Of(&wire.Message{Extensions: Add(nil, spans)})
	return slices.ContainsFunc(read, func(s Span) bool { return s.Covers(m) })
}

func TestSpansCoverWhatWasListedAndNoOtherWriter(t *testing.T) {
	spans := With(nil, []*wire.Message{by(1, 10), by(2, 11), by(1, 14)})
	for m, want := range map[*wire.Message]bool{by(1, 10): true, by(1, 14): true, by(2, 11): true, by(1, 9): false, by(1, 15): false, by(2, 12): false, by(3, 11): false} {
		if covered(spans, m) != want {
			t.Errorf("author %d at height %d is covered: %v", m.Author[0], m.ID.Height, !want)
		}
	}
}

func TestAnyNumberOfWritersFits(t *testing.T) {
	var messages []*wire.Message
	for i := range 200 {
		messages = append(messages, by(byte(1+i), wire.MaxHeight-uint64(300*i)))
	}
	spans := With(nil, messages)
	if size := len(Add(nil, spans)); size >= 230 || slices.ContainsFunc(messages, func(m *wire.Message) bool { return !covered(spans, m) }) {
		t.Errorf("%d bytes of spans %v", size, spans)
	}
}

func TestAMalformedOrEndlessSpanMarksLittle(t *testing.T) {
	if covered([]Span{{Low: 1, High: wire.MaxHeight}}, by(1, 2+maxWidth)) {
		t.Error("one span covers all heights")
	}
	if spans := Of(&wire.Message{Extensions: wire.Extensions{}.With(extension, []byte{0, 0, 0})}); spans != nil {
		t.Errorf("a cut span reads as %v", spans)
	}
}
