package feed

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

const (
	// A server remembers up to maxRemembered records and cites in all, which take about 10 MB. It forgets them once it has
	// had no repair for rememberFor.
	maxRemembered, rememberFor = 1 << 18, 30 * time.Second
	// Work is counted in bytes parsed. A look-up in the index counts as lookUpWork, and a record that is remembered as recallWork.
	lookUpWork, recallWork = 256, 16
	// Taking a message out of its packed record counts as messageWork, since that record may have to be parsed.
	messageWork = 8 << 10
)

// citeMemory remembers which records of a log cite which. Readers that have passed the same branch need the same records, so a
// server parses each of those once for all of them.
type citeMemory struct {
	log     Log
	records map[store.Cursor]recordCites
	// size counts the records and their cites.
	size int
}

// recordCites is what a repair needs of one record.
type recordCites struct {
	height uint64
	// hash is the ShortHash of its ID, and bytes its length.
	hash, bytes uint32
	// Only a thorough repair goes on to the records in others.
	cites
	others []store.Cursor
}

// cites says where the log has what a bundle cites.
type cites struct {
	// records holds the cited bundles, and enclosed the cited messages that came in a packed one.
	records  []store.Cursor
	enclosed []enclosed
}

// enclosed is a message inside a packed record. Whoever has the message need not have that record.
type enclosed struct {
	at store.Cursor
	id wire.ID
}

// recall returns the record at a cursor and the work that this took. Found is false if the log cannot read it.
func (m *citeMemory) recall(at store.Cursor) (r recordCites, work int, found bool) {
	if r, found = m.records[at]; found {
		return r, recallWork, true
	}
	b := m.log.BundleAt(at)
	if b == nil {
		return r, lookUpWork, false
	}
	near, others := splitCites(b)
	r = recordCites{height: b.ID.Height, hash: ShortHash(b.ID), bytes: uint32(len(b.Raw)), cites: m.locate(near)}
	for _, id := range others {
		if cited, logged := m.log.Locate(id); logged && !slices.Contains(r.others, cited) {
			r.others = append(r.others, cited)
		}
	}
	if m.records == nil || m.size > maxRemembered {
		m.records, m.size = map[store.Cursor]recordCites{}, 0
	}
	m.records[at], m.size = r, m.size+1+len(r.records)+len(r.enclosed)+len(r.others)
	return r, len(b.Raw) + lookUpWork*(1+len(b.Cites)), true
}

// splitCites sets apart the cites that only the messages of a carrier's bundle have. Those usually lie inside the ancestors of
// its parents, and a sleeper's are far back. An author that packs its own messages names no heads as parents.
func splitCites(b *wire.Bundle) (near, others []wire.ID) {
	if byPublisher(b) && len(b.Messages) > 0 {
		return b.Cites, nil
	}
	near = slices.Clone(b.Parents)
	for i := range b.Omitted {
		near = append(near, b.Omitted[i].ID)
	}
	near = ascending(near)
	return near, slices.DeleteFunc(slices.Clone(b.Cites), func(id wire.ID) bool { return among(near, id) })
}

// byPublisher reports whether the publisher of b has written all of its messages.
func byPublisher(b *wire.Bundle) bool {
	return !slices.ContainsFunc(b.Messages, func(m wire.Message) bool { return m.Author != b.Publisher })
}

// locate leaves out the IDs that the log lacks.
func (m *citeMemory) locate(ids []wire.ID) (c cites) {
	for _, id := range ids {
		switch at, logged := m.log.Locate(id); {
		case !logged:
		case m.log.IDAt(at) == id:
			c.records = append(c.records, at)
		default:
			c.enclosed = append(c.enclosed, enclosed{at, id})
		}
	}
	return c
}

func (m *citeMemory) forget() { m.records, m.size = nil, 0 }
