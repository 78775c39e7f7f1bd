// Package blocked encodes that a message's author had been shown some blocked messages, which the new one does not cite. A reader that
// logs one of those afterwards marks it late. It is an optional extension, which a release that does not know it carries unchanged.
//
//	extension 6   spans
//	span          first 2 bytes of the author's key | folder mark[2] | lowest height | highest - lowest
package blocked

import (
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

const extension = wire.ExtensionType(6)

const (
	// maxSpans keeps the extension under 230 bytes, so that it fits beside the others.
	maxSpans = 14
	// maxWidth is more heights than a member parks. It keeps one message from marking all that are ever written.
	maxWidth = 1 << 16
)

// Writer stands for a chain of messages. Zero stands for all chains.
type Writer uint32

func writerOf(m *wire.Message) Writer {
	mark := m.Mark()
	return Writer(binary.BigEndian.Uint32([]byte{m.Author[0], m.Author[1], mark[0], mark[1]}))
}

// Span is a writer's messages from one height through another.
type Span struct {
	Writer Writer `json:"writer"`
	Low    uint64 `json:"low"`
	High   uint64 `json:"high"`
}

// Contains reports whether other has no message that s lacks.
func (s Span) Contains(other Span) bool {
	return (s.Writer == 0 || s.Writer == other.Writer) && s.Low <= other.Low && other.High <= s.High
}

// Covers reports whether m is in the span.
func (s Span) Covers(m *wire.Message) bool { return s.Contains(spanOf(m)) }

func spanOf(m *wire.Message) Span { return Span{writerOf(m), m.ID.Height, m.ID.Height} }

// With returns new spans that also cover some messages. The last one takes in all the writers for which there is no room.
func With(spans []Span, messages []*wire.Message) []Span {
	spans = slices.Clone(spans)
	for _, m := range messages {
		added := spanOf(m)
		i := slices.IndexFunc(spans, func(s Span) bool {
			return s.Writer == added.Writer && max(s.High, added.High)-min(s.Low, added.Low) <= maxWidth
		})
		if i < 0 && len(spans) < maxSpans {
			spans = append(spans, added)
			continue
		}
		if i < 0 {
			i = len(spans) - 1
			spans[i].Writer = 0
		}
		spans[i].Low, spans[i].High = min(spans[i].Low, added.Low), max(spans[i].High, added.High)
	}
	return spans
}

// Append encodes a span.
func (s Span) Append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.BigEndian.AppendUint32(b, uint32(s.Writer)), s.Low), s.High-s.Low)
}

// Read reads what Append wrote.
func Read(r *wire.Reader) Span {
	s := Span{Writer: Writer(r.Uint32()), Low: r.Height()}
	s.High = s.Low + min(r.Uvarint(), maxWidth)
	return s
}

// Add returns a list of extensions that also has the spans, if there are any.
func Add(list wire.Extensions, spans []Span) wire.Extensions {
	if len(spans) == 0 {
		return list
	}
	var value []byte
	for _, s := range spans {
		value = s.Append(value)
	}
	return list.With(extension, value)
}

// Of returns a message's spans. An erased message has none.
func Of(m *wire.Message) (spans []Span) {
	if len(m.Extensions) == 0 {
		return nil
	}
	for kind, value := range m.Extensions.All() {
		for in := wire.NewReader(value); kind == extension && in.Len() > 0 && len(spans) < maxSpans; {
			s := Read(&in)
			if in.Err() != nil {
				break
			}
			spans = append(spans, s)
		}
	}
	return spans
}
