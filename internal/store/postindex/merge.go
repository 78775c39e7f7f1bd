package postindex

import (
	"encoding/binary"
	"errors"
	"slices"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/paged"
)

const (
	// growth is how many times larger a table is than the next newer one, at least. A greater factor makes fewer tables to
	// read, and more rows to write again.
	growth = 8
	// stepRows is how many rows one step of a merge moves: 330 KB, in about a millisecond.
	stepRows = 32 << 10
)

// Segment is a sealed segment that a merge adds.
type Segment struct {
	logfile.Summary
	// Indexed is false if its index file cannot be used.
	Indexed bool
}

// Plan says what a merge is to cover.
type Plan struct {
	// Number names the new table, and Salt is used if there is no table yet.
	Number, Salt uint64
	// Tables are the present ones, oldest first. Added are the segments that follow them. There may be none if Stale is true.
	Tables []Table
	Added  []Segment
	// Stale is true if the oldest table is half trimmed. All tables are then merged, so that its dead rows go.
	Stale bool
	// Oldest is the number of the log's first segment. The rows of earlier ones are left out.
	Oldest uint64
	// Posts counts those of each segment from Oldest on, through the added ones at least.
	Posts []int
}

func (p *Plan) postsIn(first, last uint64) (posts int) {
	for number := first; number <= last; number++ {
		posts += p.Posts[number-p.Oldest]
	}
	return posts
}

// Merge writes one table, in short steps so that trimming and deleting need not wait long for it. It holds no file open between steps.
type Merge struct {
	// Table is complete once Done is true. It then replaces the last Replaces of the plan's tables.
	Table    Table
	Replaces int
	Done     bool
	// Unreadable is the number of the table whose read has failed a step, or 0.
	Unreadable uint64

	added   []Segment
	sources []*source
	out     paged.Writer
	// filling is the page that takes the next row, and last holds the last two rows.
	filling []byte
	last    [2]row
	// begun is true once the added segments are listed, and written once the file lacks only its name.
	begun, written bool
}

// source is a sorted stream of rows: those of an older table, or with no table those of the added segments.
type source struct {
	table *Table
	file  disk.File
	// rows is what is left of the page before next.
	rows []row
	next int
	room [pageRows]row
}

// NewMerge returns the merge of the added segments with the newest tables, as far as those are not much larger than the result,
// or are half trimmed.
func NewMerge(p Plan) *Merge {
	m := &Merge{Table: Table{Number: p.Number, salt: p.Salt}, added: p.Added}
	if len(p.Added) > 0 {
		last := p.Added[len(p.Added)-1]
		m.Table.First, m.Table.Last, m.Table.Chain = p.Added[0].Number, last.Number, last.End.Chain
	} else {
		newest := p.Tables[len(p.Tables)-1]
		m.Table.First, m.Table.Last, m.Table.Chain = newest.Last+1, newest.Last, newest.Chain
	}
	rows := p.postsIn(m.Table.First, m.Table.Last)
	for _, t := range slices.Backward(p.Tables) {
		m.Table.salt = t.salt
		first := max(t.First, p.Oldest)
		live := p.postsIn(first, t.Last)
		if live >= growth*rows && !t.HalfTrimmed(live) && !p.Stale {
			break
		}
		m.Table.First, m.Replaces, rows = first, m.Replaces+1, rows+live
		m.sources = append(m.sources, &source{table: &t})
	}
	m.Table.homePages = rows/meanRows + 1
	return m
}

// Step does the next part of the work, with one sync. It may run on any goroutine. After an error the merge must be given up.
func (m *Merge) Step(dir framed.Dir) (err error) {
	name := dir.Numbered(m.Table.Number, Suffix)
	if m.written {
		if err = dir.FS.Rename(framed.Temporary(name), name); err == nil {
			err = dir.FS.SyncDir(dir.Path)
		}
		m.Done = err == nil
		return err
	}
	open := dir.FS.Open
	if !m.begun {
		if open, err = dir.FS.Create, m.listAdded(dir); err != nil {
			return err
		}
	}
	if m.out.File, err = open(framed.Temporary(name)); err != nil {
		return err
	}
	if err = errors.Join(m.moveRows(dir), m.out.Flush()); err == nil {
		err = m.out.File.Sync()
	}
	return errors.Join(err, m.out.File.Close())
}

// listAdded reads the posts of the added segments into a source.
func (m *Merge) listAdded(dir framed.Dir) error {
	var rows []row
	for _, g := range m.added {
		if g.Posts == 0 {
			continue
		}
		listed := g.Indexed
		if listed {
			err := paged.EachRow(dir, g.IndexFile(), g.PostArray(), func(post []byte) { rows = append(rows, newRow(m.Table.keyOf(post), g.Number)) })
			if listed = err == nil; !listed && !framed.Permanent(err) {
				return err
			}
		}
		if !listed {
			rows = append(rows, newRow(unlistedKey, g.Number))
		}
	}
	slices.Sort(rows)
	m.begun, m.added, m.sources, m.out.Chain = true, nil, append(m.sources, &source{rows: rows}), m.Table.Number
	return nil
}

// moveRows moves up to stepRows from the sources to the file, and ends the file if that was all.
func (m *Merge) moveRows(dir framed.Dir) error {
	defer func() {
		for _, s := range m.sources {
			framed.Release(s.file)
			s.file = nil
		}
	}()
	for range stepRows {
		var least *source
		for _, s := range m.sources {
			if len(s.rows) == 0 && s.table != nil {
				if err := s.refill(dir); err != nil {
					m.Unreadable = s.table.Number
					return err
				}
			}
			if len(s.rows) > 0 && (least == nil || s.rows[0] < least.rows[0]) {
				least = s
			}
		}
		if least == nil {
			m.finishFile()
			return nil
		}
		m.add(least.rows[0])
		least.rows = least.rows[1:]
	}
	return nil
}

// refill reads on to the next page that has rows, if there is one.
func (s *source) refill(dir framed.Dir) error {
	for ; len(s.rows) == 0 && s.next < s.table.pages; s.next++ {
		if s.file == nil {
			file, err := dir.FS.Open(dir.Numbered(s.table.Number, Suffix))
			if err != nil {
				return err
			}
			s.file = file
		}
		var p page
		if err := p.read(s.file, s.table, s.next); err != nil {
			return err
		}
		s.rows = s.room[:p.count()]
		for i := range s.rows {
			s.rows[i] = p.row(i)
		}
	}
	return nil
}

// add writes a row, unless its segment is trimmed. Two equal rows say all that a lookup needs, so it leaves out a third.
func (m *Merge) add(r row) {
	t := &m.Table
	if t.segmentOf(r) < t.First || t.rows >= len(m.last) && m.last == [2]row{r, r} {
		return
	}
	for t.pages < t.homeOf(r.key()) || len(m.filling) == pageRows*rowSize {
		m.endPage()
	}
	if r.key() == unlistedKey {
		t.unlisted = append(t.unlisted, t.segmentOf(r))
	}
	m.filling, m.last = binary.BigEndian.AppendUint64(m.filling, uint64(r)), [2]row{m.last[1], r}
	t.rows++
}

func (m *Merge) endPage() {
	m.out.Add([]byte{byte(len(m.filling) / rowSize)})
	m.out.Add(m.filling)
	m.out.EndPage()
	m.filling = m.filling[:0]
	m.Table.pages++
}

func (m *Merge) finishFile() {
	for len(m.filling) > 0 || m.Table.pages < m.Table.homePages {
		m.endPage()
	}
	m.out.Add(m.Table.footer())
	m.out.EndPage()
	m.written = true
}
