package keyring

import (
	"bytes"
	"cmp"
	"slices"
)

type Row struct {
	Key Key
	Use
}

// Hashed is false for a key of format 1, and for a row that formats 2 to 4 made for a stray.
func (r Row) Hashed() bool { return r.Payload != (PayloadHash{}) }

func (r Row) Own() bool { return r.Hashed() && !r.Key.IsStray() }

func (r Row) Stray() bool { return r.Key.IsStray() }

func (r Row) Compare(other Row) int {
	return cmp.Or(r.ID.Compare(other.ID), bytes.Compare(r.Key[:], other.Key[:]))
}

func ParseRows(data []byte) (rows []Row) {
	for row := range slices.Chunk(data, RowSize) {
		key, u := ParseRow(row)
		rows = append(rows, Row{key, u})
	}
	return rows
}

func (k *Ring) RetiredRows() (rows []Row) {
	for _, key := range k.Retired {
		rows = append(rows, Row{key, k.Uses[key]})
	}
	return rows
}

// LastRows holds the count distinct rows with the highest IDs among those that it was given, highest first.
type LastRows struct {
	Count int
	Rows  []Row
}

func (l *LastRows) Add(rows []Row, wanted func(Row) bool) {
	had := len(l.Rows)
	for _, r := range rows {
		if wanted(r) && (had < l.Count || r.Compare(l.Rows[had-1]) > 0) {
			l.Rows = append(l.Rows, r)
		}
	}
	if len(l.Rows) > had {
		slices.SortFunc(l.Rows, func(a, b Row) int { return b.Compare(a) })
		l.Rows = slices.Compact(l.Rows)
		l.Rows = l.Rows[:min(l.Count, len(l.Rows))]
	}
}
