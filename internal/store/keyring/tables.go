package keyring

import (
	"encoding/binary"
	"path"
	"slices"

	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/paged"
)

const (
	// TableKeys is how many retired keys memory holds before they go to a table: 0.5 MB.
	TableKeys = 4096
	// MergeWidth tables of one size become one, until they reach maxMergeRows. So a commit sorts at most
	// 18 MB of keys in memory, and 3 million keys are in at most 25 tables.
	MergeWidth   = 8
	maxMergeRows = TableKeys * MergeWidth * MergeWidth
)

// Tables holds a store's, in the order of their numbers.
type Tables []Table

// Has reports whether one of them has that number.
func (all Tables) Has(number uint64) bool {
	return slices.ContainsFunc(all, func(t Table) bool { return t.Number == number })
}

// Cover reports whether one of them has that number, or has replaced the table that had it.
func (all Tables) Cover(number uint64) bool {
	return slices.ContainsFunc(all, func(t Table) bool { return t.First <= number && number <= t.Number })
}

// Bytes returns what their files take.
func (all Tables) Bytes() (total int64) {
	for _, t := range all {
		total += framed.Copies * int64(t.Pages()) * paged.PageSize
	}
	return total
}

// Append lists them for an outbox that no longer has their keys, so that a missing one is not taken for none.
func (all Tables) Append(b []byte) []byte {
	for _, t := range all {
		b = binary.AppendUvarint(binary.AppendUvarint(b, t.Number), t.Segment)
	}
	return b
}

// Load adds the next table of a folder with these names, in place of those that it replaces.
func (all *Tables) Load(dir framed.Dir, names []string, number uint64) error {
	r := Reader{Dir: dir, Table: Table{Number: number}}
	err := r.LoadHeader()
	if r.Close(); err != nil {
		return err
	}
	r.BadCopy = r.BadCopy || !slices.Contains(names, path.Base(dir.Numbered(number, Suffixes[1])))
	*all = append(slices.DeleteFunc(*all, func(old Table) bool { return r.First <= old.First && old.Number < number }), r.Table)
	return nil
}

// Job is the part of a commit that writes a table.
type Job struct {
	Table Table
	// Fresh holds the rows that it takes from memory, and Older the tables that it replaces.
	Fresh []byte
	Older Tables
	// Only a table up to RelistedThrough may have lost a page, since the keys of those were found again from their messages.
	RelistedThrough uint64
	Err             error
}

// ToMerge returns the last tables, as far as a new one of TableKeys rows completes them. MergeWidth tables of one size
// merge into one of the next, which may complete a group of that size too.
func (all Tables) ToMerge() Tables {
	from := len(all)
	for rows := TableKeys; rows < maxMergeRows && from >= MergeWidth-1; rows *= MergeWidth {
		if slices.ContainsFunc(all[from-MergeWidth+1:from], func(t Table) bool { return t.Rows > rows }) {
			break
		}
		from -= MergeWidth - 1
	}
	return slices.Clone(all[from:])
}

// Run writes the table, unless the job is nil. It may run on any goroutine.
func (job *Job) Run(dir framed.Dir) {
	if job == nil {
		return
	}
	rows := job.Fresh
	for _, old := range job.Older {
		if rows, job.Err = old.AppendRows(dir, rows, old.Number <= job.RelistedThrough); job.Err != nil {
			return
		}
	}
	job.Err = job.Table.Write(dir, rows)
}

// Finish takes a job that has succeeded.
func (all *Tables) Finish(job *Job) {
	*all = append(slices.DeleteFunc(*all, func(t Table) bool { return job.Older.Has(t.Number) }), job.Table)
}
