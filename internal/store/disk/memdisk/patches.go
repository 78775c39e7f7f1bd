package memdisk

import (
	"io/fs"
	"math/rand/v2"
	"slices"
)

// sector is the unit in which a power loss tears a patch.
const sector = 512

// patch is a tape that lies over a file's content, from an offset. Only its span shows.
type patch struct {
	span
	offset int64
	tape   *tape
}

// overlay holds a file's patches. Its methods may be called on nil.
type overlay struct {
	// patches lie side by side. Loose ones, which are not synced, lie over those, oldest first.
	patches, loose []patch
	recorder       recorder
}

// all returns the patches, lowest first.
func (o *overlay) all() []patch {
	if o == nil {
		return nil
	}
	return slices.Concat(o.patches, o.loose)
}

func (o *overlay) clone() *overlay {
	if o == nil {
		return nil
	}
	o.recorder.finish()
	return &overlay{patches: slices.Clone(o.patches), loose: slices.Clone(o.loose)}
}

var zeros [1 << 20]byte

// WritePartsAt implements disk.PartsWriter.
func (f *file) WritePartsAt(parts [][]byte, offset int64) error {
	if offset < 0 {
		return failure(OpWrite, f.name, fs.ErrInvalid)
	}
	end := offset
	for _, part := range parts {
		end += int64(len(part))
	}
	if err := f.begin(OpWrite, end); err != nil {
		return err
	}
	defer f.disk.mu.Unlock()
	n := f.node
	for n.size() < end {
		n.append(nil, zeros[:min(int64(len(zeros)), end-n.size())])
	}
	if n.overlay == nil {
		n.overlay = new(overlay)
	}
	if o := n.overlay; end > offset {
		o.loose = append(o.loose, o.recorder.record(n.library, parts, span{offset, end}))
	}
	return nil
}

// readPatched is read with the patches.
func (n *inode) readPatched(into []byte, offset int64) int {
	into = into[:n.read(into, offset)]
	for _, p := range n.overlay.all() {
		p.copyTo(into, offset)
	}
	return len(into)
}

func (p patch) copyTo(into []byte, offset int64) {
	if p.to <= offset || p.from >= offset+int64(len(into)) {
		return
	}
	at := p.offset
	for part := range p.tape.parts {
		if from, to := max(at, p.from, offset), min(at+int64(len(part)), p.to, offset+int64(len(into))); from < to {
			copy(into[from-offset:], part[from-at:to-at])
		}
		at += int64(len(part))
	}
}

// fix makes the loose ones durable. It cuts what they hide out of the others, and joins those that adjoin on one tape.
func (o *overlay) fix() {
	if o == nil {
		return
	}
	for _, p := range o.loose {
		for i, old := range o.patches {
			switch {
			case old.tape == p.tape && old.offset == p.offset && old.to == p.from:
				p.from, o.patches[i].to = old.from, old.from
			case old.from >= p.from:
				o.patches[i].from = max(old.from, p.to)
			case old.to > p.to:
				o.patches[i].to = p.from
				o.patches = append(o.patches, patch{span{p.to, old.to}, old.offset, old.tape})
			default:
				o.patches[i].to = min(old.to, p.from)
			}
		}
		o.patches = append(slices.DeleteFunc(o.patches, func(old patch) bool { return old.from >= old.to }), p)
	}
	o.loose = o.loose[:0]
}

// tear keeps all, none or some sectors of each loose one.
func (o *overlay) tear(rng *rand.Rand) {
	if o == nil {
		return
	}
	var kept []patch
	for _, p := range o.loose {
		whole, torn := survives(rng), survives(rng)
		for at := p.from - p.from%sector; at < p.to; at += sector {
			if torn && survives(rng) || !torn && whole {
				kept = append(kept, patch{span{max(at, p.from), min(at+sector, p.to)}, p.offset, p.tape})
			}
		}
	}
	o.loose = kept
	o.fix()
}

// flatten moves the patches into the content, before a change of any other kind.
func (n *inode) flatten() {
	o := n.overlay
	n.overlay = nil
	for i, p := range o.all() {
		data := make([]byte, p.to-p.from)
		if p.copyTo(data, p.from); i < len(o.patches) {
			n.overwrite(data, p.from)
		} else {
			n.write(data, p.from)
		}
	}
}
