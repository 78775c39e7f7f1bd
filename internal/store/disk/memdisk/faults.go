package memdisk

import (
	"io/fs"
	"math/rand/v2"
	"slices"
)

// SetHook sets the hook, or removes it if hook is nil.
func (d *Disk) SetHook(hook Hook) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hook = hook
}

// SetFull sets whether Create, Append and WriteAt fail with disk.ErrFull.
func (d *Disk) SetFull(full bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.full = full
}

// Syncs returns how many syncs of files and folders have succeeded.
func (d *Disk) Syncs() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.syncs
}

// Usage returns the size of all files, in bytes.
func (d *Disk) Usage() (bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range d.entries {
		bytes += e.node.size()
	}
	return bytes
}

// Files returns the sorted, full names of all files.
func (d *Disk) Files() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	names := make([]string, len(d.entries))
	for i, e := range d.entries {
		names[i] = e.name
	}
	return names
}

// Corrupt inverts one byte of a file, as rot would: no sync is needed, and no power loss undoes it.
func (d *Disk) Corrupt(name string, offset int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	node := d.find(name)
	if node == nil || offset < 0 || offset >= node.size() {
		return failure("corrupt", name, fs.ErrNotExist)
	}
	var b [1]byte
	node.flatten()
	node.read(b[:], offset)
	node.overwrite([]byte{^b[0]}, offset)
	return nil
}

// DropWrites does to a file what a failed sync does on Linux. The bytes appended since its last sync can still be
// read, and the next sync succeeds. But unless they are written again, they are zeros after a power loss.
func (d *Disk) DropWrites(name string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if node := d.find(name); node != nil && node.synced < node.size() {
		node.dropped = append(node.dropped, span{node.synced, node.size()})
	}
}

// Clone returns a disk with the same files, synced as far as these are. It has no hook and is not full.
func (d *Disk) Clone() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	twins := map[*inode]*inode{nil: nil}
	twin := func(node *inode) *inode {
		if _, made := twins[node]; !made {
			twins[node] = node.clone()
		}
		return twins[node]
	}
	clone := &Disk{entries: slices.Clone(d.entries), changes: slices.Clone(d.changes), library: d.library}
	for i, e := range clone.entries {
		clone.entries[i].node = twin(e.node)
	}
	for i, c := range clone.changes {
		clone.changes[i] = change{c.from, c.to, twin(c.node), twin(c.replaced)}
	}
	return clone
}

// PowerLoss closes all open files and loses some or all of what was not synced: changes of names in
// any combination, truncations, overwrites, and appended bytes, which may be cut or have a hole of
// zeros. If rng is nil it loses all of that. What is left counts as synced.
func (d *Disk) PowerLoss(rng *rand.Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.boot++
	if rng != nil && rng.IntN(3) == 0 {
		rng = nil
	}
	for _, c := range slices.Backward(d.changes) {
		d.bind(c.to, c.replaced)
		d.bind(c.from, c.node)
	}
	for _, c := range d.changes {
		if survives(rng) {
			if d.find(c.from) == c.node {
				d.bind(c.from, nil)
			}
			d.bind(c.to, c.node)
		}
	}
	d.changes = nil
	for i, e := range d.entries {
		e.node.powerLoss(rng)
		if slices.ContainsFunc(d.entries[:i], func(other entry) bool { return other.node == e.node }) {
			d.entries[i].node = e.node.clone()
		}
	}
}

func survives(rng *rand.Rand) bool { return rng != nil && rng.IntN(2) == 0 }

func (n *inode) powerLoss(rng *rand.Rand) {
	if n.uncut != nil && !survives(rng) {
		*n = *n.uncut
		n.powerLoss(rng)
		return
	}
	n.overlay.tear(rng)
	for _, o := range slices.Backward(n.overwrites) {
		kept := n.synced - o.offset
		if kept <= 0 {
			continue
		}
		for range o.repeats {
			survives(rng)
		}
		if !survives(rng) {
			n.overwrite(n.undo[o.from:min(int64(o.to), int64(o.from)+kept)], o.offset)
		}
	}
	for _, d := range n.dropped {
		n.overwrite(make([]byte, d.to-d.from), d.from)
	}
	n.dropped = nil
	tail := n.size() - n.synced
	switch {
	case rng == nil:
		n.cut(n.synced)
	case survives(rng):
		n.cut(n.synced + rng.Int64N(tail+1))
	case survives(rng):
		start := rng.Int64N(tail + 1)
		n.overwrite(make([]byte, rng.Int64N(tail-start+1)), n.synced+start)
	}
	if o := n.overlay; o != nil {
		for i := range o.patches {
			o.patches[i].to = min(o.patches[i].to, n.size())
		}
		o.patches = slices.DeleteFunc(o.patches, func(p patch) bool { return p.from >= p.to })
	}
	n.sync()
}
