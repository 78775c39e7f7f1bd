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
	// cites holds the records that logged what it cites.
	cites []cite
}

// cite leads to a record. Whoever has the citing bundle need not have that record, if only one of its messages is cited.
type cite struct {
	at        store.Cursor
	ofMessage bool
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
	// The other cites of a packed bundle usually lie inside the ancestors of its parents.
	ids := slices.Clone(b.Parents)
	for i := range b.Omitted {
		ids = append(ids, b.Omitted[i].ID)
	}
	r = recordCites{height: b.ID.Height, hash: ShortHash(b.ID), bytes: uint32(len(b.Raw)), cites: m.locate(ids)}
	if m.records == nil || m.size > maxRemembered {
		m.records, m.size = map[store.Cursor]recordCites{}, 0
	}
	m.records[at], m.size = r, m.size+1+len(r.cites)
	return r, len(b.Raw) + lookUpWork*(1+len(ids)), true
}

// locate leaves out the IDs that the log lacks.
func (m *citeMemory) locate(ids []wire.ID) (cites []cite) {
	for _, id := range ids {
		if at, logged := m.log.Locate(id); logged {
			cites = append(cites, cite{at: at, ofMessage: m.log.IDAt(at) != id})
		}
	}
	return slices.Compact(cites)
}

func (m *citeMemory) forget() { m.records, m.size = nil, 0 }
