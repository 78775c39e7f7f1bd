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
	if end > offset {
		n.loose = append(n.loose, n.recorder.record(n.library, parts, span{offset, end}))
	}
	return nil
}

// readPatched is read with the patches.
func (n *inode) readPatched(into []byte, offset int64) int {
	into = into[:n.read(into, offset)]
	for _, patches := range [...][]patch{n.patches, n.loose} {
		for _, p := range patches {
			p.copyTo(into, offset)
		}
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

// fixPatches makes the loose ones durable. It cuts what they hide out of the others, and joins those that adjoin on one tape.
func (n *inode) fixPatches() {
	for _, p := range n.loose {
		for i, old := range n.patches {
			switch {
			case old.tape == p.tape && old.offset == p.offset && old.to == p.from:
				p.from, n.patches[i].to = old.from, old.from
			case old.from >= p.from:
				n.patches[i].from = max(old.from, p.to)
			case old.to > p.to:
				n.patches[i].to = p.from
				n.patches = append(n.patches, patch{span{p.to, old.to}, old.offset, old.tape})
			default:
				n.patches[i].to = min(old.to, p.from)
			}
		}
		n.patches = append(slices.DeleteFunc(n.patches, func(old patch) bool { return old.from >= old.to }), p)
	}
	n.loose = n.loose[:0]
}

// tearPatches keeps all, none or some sectors of each loose one.
func (n *inode) tearPatches(rng *rand.Rand) {
	var kept []patch
	for _, p := range n.loose {
		whole, torn := survives(rng), survives(rng)
		for at := p.from - p.from%sector; at < p.to; at += sector {
			if torn && survives(rng) || !torn && whole {
				kept = append(kept, patch{span{max(at, p.from), min(at+sector, p.to)}, p.offset, p.tape})
			}
		}
	}
	n.loose = kept
	n.fixPatches()
}

// flatten moves the patches into the content, before a change of any other kind.
func (n *inode) flatten() {
	patches, fixed := slices.Concat(n.patches, n.loose), len(n.patches)
	n.patches, n.loose = nil, nil
	for i, p := range patches {
		data := make([]byte, p.to-p.from)
		if p.copyTo(data, p.from); i < fixed {
			n.overwrite(data, p.from)
		} else {
			n.write(data, p.from)
		}
	}
}
