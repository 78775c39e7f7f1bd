package wire

import (
	"bytes"
	"crypto/ed25519"
)

// minBody is the size of a message with no deps and no payload inside a packed bundle.
const minBody = 2 + len(Nonce{}) + 1 + ed25519.SignatureSize

// Parse decodes a bundle and computes its IDs. It checks no signature and keeps no reference to raw.
func Parse(channel ChannelID, raw []byte) (*Bundle, error) {
	if len(raw) == 0 || len(raw) > MaxBundle {
		return nil, ErrMalformed
	}
	raw = bytes.Clone(raw)
	r := NewReader(raw)
	var b *Bundle
	switch r.Byte() {
	case formatSolo:
		b = parseSolo(channel, &r, raw)
	case formatPacked:
		b = parsePacked(channel, &r, raw)
	}
	if b == nil || r.Len() != 0 {
		return nil, ErrMalformed
	}
	return b, nil
}

// IDs reads what AppendIDs wrote, and appends it to ids. The IDs must ascend, and be at most limit.
func (r *Reader) IDs(ids []ID, limit int) []ID {
	count := r.Count(min(limit, r.Len()/HashSize))
	if ids == nil {
		ids = make([]ID, 0, count)
	}
	for i := range count {
		id := r.ID()
		if id.Height == 0 || i > 0 && id.Compare(ids[len(ids)-1]) <= 0 {
			r.Fail()
		}
		ids = append(ids, id)
	}
	return ids
}

// content reads what follows the author.
func (r *Reader) content(m *Message) {
	r.Fill(m.Nonce[:])
	m.Payload = r.Bytes(r.Count(MaxPayload))
	r.Fill(m.Signature[:])
}

func parseSolo(channel ChannelID, r *Reader, raw []byte) *Bundle {
	m := Message{Deps: r.IDs(nil, MaxDeps)}
	r.Fill(m.Author[:])
	r.content(&m)
	if r.Err() != nil {
		return nil
	}
	m.sum, m.ID = digest(channel, raw[:len(raw)-ed25519.SignatureSize], top(m.Deps))
	return soloBundle(m, raw)
}

func soloBundle(m Message, raw []byte) *Bundle {
	return &Bundle{
		ID: m.ID, Publisher: m.Author, Cites: m.Deps, Raw: raw,
		Messages: []Message{m}, Prefixes: []uint64{m.ID.Ref().Prefix},
		Contents: &Contents{ID: m.ID, Low: m.ID.Height},
	}
}

func parsePacked(channel ChannelID, r *Reader, raw []byte) *Bundle {
	b := &Bundle{Raw: raw}
	r.Fill(b.Publisher[:])
	b.Cites = r.IDs(nil, MaxCites)
	count := r.Count(min(MaxMessages, r.Len()/minBody))
	b.Messages, b.Prefixes = make([]Message, count), make([]uint64, count)

	above := top(b.Cites)
	deps := make([]ID, 0, 2*count)
	solo := make([]byte, 0, 1024)
	for i := range b.Messages {
		m := &b.Messages[i]
		first, header := len(deps), r.Count(authorAgain+MaxDeps)
		if header%authorAgain > MaxDeps {
			return nil
		}
		deps = r.deps(deps, header%authorAgain, b.Cites, b.Messages[:i])
		m.Deps = deps[first:len(deps):len(deps)]
		if header < authorAgain {
			r.Fill(m.Author[:])
		} else if earlier := r.Count(MaxMessages); earlier < i {
			m.Author = b.Messages[earlier].Author
		} else {
			r.Fail()
		}
		r.content(m)
		if r.Err() != nil {
			return nil
		}
		solo = m.appendUnsignedSolo(solo[:0])
		m.sum, m.ID = digest(channel, solo, top(m.Deps))
		b.Prefixes[i] = m.ID.Ref().Prefix
		above = max(above, m.ID.Height)
	}
	r.Bytes(ed25519.SignatureSize)
	if r.Err() != nil {
		return nil
	}
	b.sum, b.ID = digest(channel, raw[:len(raw)-ed25519.SignatureSize], above)
	b.Contents = packedContents(b.ID, b.Messages)
	return b
}

// deps reads one message's dep indexes, and appends the IDs that they stand for.
func (r *Reader) deps(deps []ID, count int, cites []ID, earlier []Message) []ID {
	for i := range count {
		var dep ID
		switch index := r.Count(MaxCites + MaxMessages); {
		case index < len(cites):
			dep = cites[index]
		case index-len(cites) < len(earlier):
			dep = earlier[index-len(cites)].ID
		default:
			r.Fail()
		}
		if i > 0 && dep.Compare(deps[len(deps)-1]) <= 0 {
			r.Fail()
		}
		deps = append(deps, dep)
	}
	return deps
}
