package judge

import "kestrel.example/skein/lab/report"

// This file splits the live waits of the first [[channels]] table by the groups that their two ends belong to, such as machines.

// Grouping puts each node into a group, numbered from zero.
type Grouping struct {
	Groups int
	Of     func(node int) int
	// Pairs also asks for the waits between each two groups, which takes memory for the square of their number.
	Pairs bool
}

// Split holds the waits in milliseconds, by group. Between is indexed by the author's group and then by the reader's.
type Split struct {
	AsAuthor, AsReader []report.Spread
	Between            [][]report.Spread
}

// split is the part of a tally for one Grouping: the histograms of the authors, of the readers, and of any pairs.
type split []histogram

func (g Grouping) newSplit() split {
	size := 2 * g.Groups
	if g.Pairs {
		size += g.Groups * g.Groups
	}
	s := make(split, size)
	for i := range s {
		s[i].Coarse = true
	}
	return s
}

func (w *worker) addToSplits(table int, m *message, wait int64) {
	if table != 0 {
		return
	}
	total := &w.sheet.Tally
	for i, g := range w.options.Groupings {
		if i == len(total.Splits) {
			total.Splits = append(total.Splits, g.newSplit())
		}
		s, author, reader := total.Splits[i], g.Of(int(m.author)), g.Of(w.node)
		s[author].add(wait, 1)
		s[g.Groups+reader].add(wait, 1)
		if g.Pairs {
			s[(2+author)*g.Groups+reader].add(wait, 1)
		}
	}
}

func (t *tally) mergeSplits(others []split) {
	for i, theirs := range others {
		if i == len(t.Splits) {
			t.Splits = append(t.Splits, make(split, len(theirs)))
		}
		for j := range theirs {
			t.Splits[i][j].Coarse = true
			t.Splits[i][j].merge(&theirs[j])
		}
	}
}

// Split returns the waits by the i-th of the options' groupings. All rounds must have been accepted.
func (x *Examiner) Split(i int) Split {
	g := x.options.Groupings[i]
	s := g.newSplit()
	if i < len(x.tally.Splits) {
		s = x.tally.Splits[i]
	}
	rows := make([][]report.Spread, len(s)/g.Groups)
	for j := range s {
		rows[j/g.Groups] = append(rows[j/g.Groups], s[j].spread(millisecond))
	}
	return Split{AsAuthor: rows[0], AsReader: rows[1], Between: rows[2:]}
}
