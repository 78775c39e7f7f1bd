package engine

import "kestrel.example/skein/internal/store"

// Ahead returns what a Read or a ReadBefore of count entries would take from the disk, or nil.
func (c *Channel) Ahead(p store.Position, count int, backward bool) *store.Ahead {
	switch index := c.Place(p).In.Index; {
	case c.left || c.cutting:
		return nil
	case backward && index <= c.First().Index+1:
		return nil
	case backward: // from the oldest, since the newest may be in memory
		return c.store.Ahead(max(index-min(index, uint64(count)), c.First().Index+1), index-1)
	default:
		return c.store.Ahead(index+1, index+uint64(count))
	}
}

// ReadFrom lets the reads that call makes take their bundles from what the app has fetched, if anything.
func (c *Channel) ReadFrom(a *store.Ahead, call func()) { c.store.ReadFrom(a, call) }
