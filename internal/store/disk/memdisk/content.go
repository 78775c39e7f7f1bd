package memdisk

import (
	"bytes"
	"math/bits"
	"slices"
)

// content is a file's bytes: runs of bytes of its own, each followed by shared bytes, and then the
// rest of its own. Offsets take 32 bits because a simulation holds 10^8 extents.
type content struct {
	own     []byte
	extents []extent
	library *Library // nil unless large appends are stored as deltas
	// cloned means that a clone may use the same own and extents, so they are copied before any change.
	cloned bool
}

const (
	// ownExtent is the size from which appended bytes get an extent, so that they are not copied again each
	// time that own is.
	ownExtent = 2048
	// leastDelta is the size from which they are stored as deltas. A library never frees its text, so the
	// small files that a node rewrites often must stay below it.
	leastDelta = 16 << 10
	// deltaBytes is how many of them are encoded at a time: an index's page.
	deltaBytes = 1024
	// longestDelta bounds the deltas that are put together in one extent. A read decodes them from the start.
	longestDelta = 512
)

type extent struct {
	// shared is a delta if it is shorter than the part of the file that it stands for.
	shared []byte
	ownEnd uint32 // where in own the run before shared ends
	end    uint32 // where in the file shared ends
}

// start returns where the run of own bytes before extent i begins, in own and in the file.
func (c *content) start(i int) (own, offset int64) {
	if i == 0 {
		return 0, 0
	}
	return int64(c.extents[i-1].ownEnd), int64(c.extents[i-1].end)
}

// stored returns extent i's own and shared bytes as they are kept, and how many bytes of the file the shared
// ones stand for. The index after the last has the rest of own.
func (c *content) stored(i int) (own, shared []byte, size int) {
	from, offset := c.start(i)
	if i == len(c.extents) {
		return c.own[from:], nil, 0
	}
	e := &c.extents[i]
	own = c.own[from:e.ownEnd]
	return own, e.shared, int(int64(e.end)-offset) - len(own)
}

// parts is stored with a delta decoded.
func (c *content) parts(i int) (own, shared []byte) {
	own, shared, size := c.stored(i)
	if len(shared) == size {
		return own, shared
	}
	plain := make([]byte, size)
	c.library.decode(plain, shared, 0)
	return own, plain
}

// locate returns the extent that holds offset, and how far into it that is.
func (c *content) locate(offset int64) (int, int) {
	i := 0
	if len(c.extents) > 0 && offset >= int64(c.extents[0].end) { // headers are rewritten often
		i, _ = slices.BinarySearchFunc(c.extents, offset+1, func(e extent, end int64) int { return int(int64(e.end) - end) })
	}
	_, start := c.start(i)
	return i, int(offset - start)
}

func (c *content) size() int64 {
	own, offset := c.start(len(c.extents))
	return offset + int64(len(c.own)) - own
}

func (c *content) unshare() {
	if c.cloned {
		c.own, c.extents, c.cloned = bytes.Clone(c.own), slices.Clone(c.extents), false
		for i := range c.extents {
			c.extents[i].shared = slices.Clip(c.extents[i].shared)
		}
	}
}

func (c *content) append(head, shared []byte) {
	c.unshare()
	if j := c.library.join(head, shared); j != nil {
		var room [leastJoined]byte
		if c.addDelta(j.encode(room[:0], head), len(head)+len(shared)) {
			return
		}
	}
	switch {
	case len(head) >= leastDelta && c.library != nil:
		c.appendDeltas(head)
	case len(head) >= ownExtent:
		c.addExtent(bytes.Clone(head), len(head))
	default:
		c.own = append(c.own, head...)
	}
	if len(shared) > 0 {
		c.addExtent(shared, len(shared))
	}
}

func (c *content) appendDeltas(data []byte) {
	var room [deltaBytes]byte
	for part := range slices.Chunk(data, deltaBytes) {
		if !c.addDelta(c.library.encode(room[:0], part), len(part)) {
			c.addExtent(bytes.Clone(part), len(part))
		}
	}
}

// addDelta appends a copy of a delta, unless that is no shorter than the bytes that it stands for.
func (c *content) addDelta(delta []byte, size int) bool {
	if len(delta) >= size {
		return false
	}
	if last := len(c.extents) - 1; last >= 0 && int(c.extents[last].ownEnd) == len(c.own) {
		if _, before, length := c.stored(last); len(before) < length && len(before)+len(delta) <= longestDelta {
			c.extents[last].shared = append(before, delta...)
			c.extents[last].end += uint32(size)
			return true
		}
	}
	c.addExtent(append(make([]byte, 0, 1<<bits.Len(uint(len(delta)-1))), delta...), size) // so that it doubles to longestDelta
	return true
}

func (c *content) addExtent(shared []byte, size int) {
	c.extents = append(c.extents, extent{shared, uint32(len(c.own)), uint32(c.size()) + uint32(size)})
}

// read copies from an offset within the file, and returns how many bytes there were.
func (c *content) read(into []byte, offset int64) (n int) {
	for i, skip := c.locate(offset); n < len(into) && i <= len(c.extents); i, skip = i+1, 0 {
		own, shared, size := c.stored(i)
		n += copy(into[n:], own[min(skip, len(own)):])
		if len(shared) == size {
			n += copy(into[n:], shared[max(skip-len(own), 0):])
		} else {
			n += c.library.decode(into[n:], shared, max(skip-len(own), 0))
		}
	}
	return n
}

// overwrite replaces bytes within the file. Shared bytes are copied first, unless they stay as they are, as in most replays of a journal.
func (c *content) overwrite(data []byte, offset int64) {
	c.unshare()
	for i, skip := c.locate(offset); len(data) > 0 && i <= len(c.extents); i, skip = i+1, 0 {
		own, _, _ := c.stored(i)
		if data = data[copy(own[min(skip, len(own)):], data):]; len(data) == 0 {
			return
		}
		_, shared := c.parts(i)
		from := max(skip-len(own), 0)
		n := min(len(data), len(shared)-from)
		if !bytes.Equal(shared[from:][:n], data[:n]) {
			c.extents[i].shared = slices.Concat(shared[:from], data[:n], shared[from+n:])
		}
		data = data[n:]
	}
}

// cut drops all from an offset within the file on.
func (c *content) cut(size int64) {
	if size == c.size() {
		return
	}
	c.unshare()
	i, keep := c.locate(size)
	own, shared := c.parts(i)
	from, _ := c.start(i)
	clear(c.extents[i:])
	c.extents, c.own = c.extents[:i], c.own[:int(from)+min(keep, len(own))]
	c.append(nil, shared[:max(keep-len(own), 0)])
}

// inode is a file's content, and what it takes to go back to its last sync.
type inode struct {
	content
	synced     int64
	overwrites []overwrite // below synced, oldest first
	undo       []byte      // the bytes that they replaced
	uncut      *inode      // the file before the first truncation below synced
	dropped    []span      // bytes that can be read, but that no sync will write until they are written again
	overlay    *overlay    // nil in most files
}

type span struct{ from, to int64 }

// undrop takes a range out of the dropped bytes.
func (n *inode) undrop(from, to int64) {
	var rest []span
	for _, d := range n.dropped {
		rest = append(rest, span{d.from, min(d.to, from)}, span{max(d.from, to), d.to})
	}
	n.dropped = slices.DeleteFunc(rest, func(d span) bool { return d.from >= d.to })
}

type overwrite struct {
	offset   int64
	from, to uint32 // in undo
	// repeats counts the later writes to the same place that are not listed.
	repeats int
}

// mostRepeats is how many overwrites in a row of one place are listed. A power loss brings back what the oldest one that it undoes
// had replaced, so a later one would matter once in a million times. Under a journal, a header takes hundreds between two syncs.
const mostRepeats = 20

// noteOverwrite keeps what it takes to undo a write of so many synced bytes.
func (n *inode) noteOverwrite(offset int64, size int) {
	elsewhere := func(o overwrite) bool { return o.offset != offset || int(o.to-o.from) != size }
	if count := len(n.overwrites); count >= mostRepeats && !slices.ContainsFunc(n.overwrites[count-mostRepeats:], elsewhere) {
		n.overwrites[count-1].repeats++
		return
	}
	from := len(n.undo)
	n.undo = append(n.undo, make([]byte, size)...)
	n.read(n.undo[from:], offset)
	n.overwrites = append(n.overwrites, overwrite{offset: offset, from: uint32(from), to: uint32(len(n.undo))})
}

func (n *inode) sync() {
	n.overlay.fix()
	n.synced, n.overwrites, n.undo, n.uncut = n.size(), n.overwrites[:0], n.undo[:0], nil
	if cap(n.undo) >= ownExtent {
		n.undo = nil
	}
}

func (n *inode) write(data []byte, offset int64) {
	n.flatten()
	if short := offset + int64(len(data)) - n.size(); short > 0 {
		n.unshare()
		n.own = append(n.own, make([]byte, short)...)
	}
	if offset < n.synced {
		n.noteOverwrite(offset, min(len(data), int(n.synced-offset)))
	}
	n.undrop(offset, offset+int64(len(data)))
	n.overwrite(data, offset)
}

func (n *inode) truncate(size int64) {
	n.flatten()
	if size < n.synced {
		if n.uncut == nil {
			n.uncut = n.clone()
		}
		n.synced = size
	}
	n.undrop(size, n.size())
	n.cut(min(size, n.size()))
}

func (n *inode) clone() *inode {
	if n == nil {
		return nil
	}
	n.cloned = true
	return &inode{n.content, n.synced, slices.Clone(n.overwrites), bytes.Clone(n.undo), n.uncut.clone(), slices.Clone(n.dropped), n.overlay.clone()}
}
