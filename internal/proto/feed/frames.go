package feed

import (
	"encoding/binary"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// A stream is a sequence of frames. Each begins with a varint that holds its length times 8, plus its kind. A reader
// skips the kinds that it does not know.
type frameKind byte

const (
	// frameBundle holds a bundle's bytes, or the rest of them after a frameLong.
	frameBundle frameKind = iota
	// frameLong precedes a long bundle. It holds the bundle's ID, and how many of its bytes the reader already has.
	frameLong
	// framePosition holds the ID of the log record that was sent last.
	framePosition
	// frameEnd is empty. It says that the server has sent all of its log so far.
	frameEnd
	// frameTop begins a slice. It holds the greatest height in the server's log.
	frameTop
	// frameNote holds a [Note]: its kind, and then its body. Only a reader that has asked for notes gets any.
	frameNote frameKind = 7

	kindBits = 3
)

const (
	// From longBundle bytes, a reader can resume in the middle of a bundle. A wake that ends in a shorter one wastes under two packets.
	longBundle = 2 << 10
	// positionEvery is after how many bytes of the log a framePosition follows.
	positionEvery = 8 << 10
	// From sharedBundle bytes, a chunk refers to the store's bytes and does not copy them.
	sharedBundle = 1 << 10
)

// chunk is a run of whole frames, in pieces that never change.
type chunk struct {
	pieces [][]byte
	// open is the piece that is being written, and size counts the bytes of all.
	open []byte
	size int
}

func (c *chunk) add(kind frameKind, content []byte) {
	before := len(c.open)
	c.open = binary.AppendUvarint(c.open, uint64(len(content))<<kindBits|uint64(kind))
	c.size += len(c.open) - before + len(content)
	if len(content) < sharedBundle {
		c.open = append(c.open, content...)
		return
	}
	c.pieces, c.open = append(c.pieces, c.open, content), c.open[len(c.open):]
}

// reserve makes room for the bytes that some records will add to the open piece.
func (c *chunk) reserve(records []store.Stored) {
	bytes := 0
	for _, r := range records {
		if len(r.Raw) < sharedBundle {
			bytes += len(r.Raw) + binary.MaxVarintLen16
		}
	}
	c.open = slices.Grow(c.open, bytes+bytes/128)
}

// addBundle adds what a reader with that partial bundle lacks of one.
func (c *chunk) addBundle(id wire.ID, raw []byte, has Partial) {
	if len(raw) >= longBundle {
		offset := has.offsetIn(id, raw)
		c.add(frameLong, binary.AppendUvarint(wire.AppendID(nil, id), uint64(offset)))
		raw = raw[offset:]
	}
	c.add(frameBundle, raw)
}

func (c *chunk) finish() [][]byte {
	if len(c.open) == 0 {
		return c.pieces
	}
	return append(c.pieces, c.open)
}

var errMalformed = errors.New("the stream has a malformed frame")

// decoder cuts a stream into frames.
type decoder struct {
	// header holds the bytes of a varint that is incomplete.
	header []byte
	// While inFrame is true, content holds the bytes so far of a frame of that kind and length.
	inFrame bool
	kind    frameKind
	length  int
	content []byte
}

// write calls take for each frame that p completes. Take owns the content.
func (d *decoder) write(p []byte, take func(frameKind, []byte) error) error {
	for {
		if !d.inFrame {
			if len(p) == 0 {
				return nil
			}
			d.header, p = append(d.header, p[0]), p[1:]
			if err := d.beginFrame(); err != nil {
				return err
			}
			continue
		}
		count := min(len(p), d.length-len(d.content))
		d.content, p = append(d.content, p[:count]...), p[count:]
		if len(d.content) < d.length {
			return nil
		}
		content := d.content
		d.inFrame, d.content = false, nil
		if err := take(d.kind, content); err != nil {
			return err
		}
	}
}

// beginFrame does nothing until the header is whole.
func (d *decoder) beginFrame() error {
	value, size := binary.Uvarint(d.header)
	if size < 0 || value>>kindBits > wire.MaxBundle {
		return errMalformed
	}
	if size > 0 {
		d.header, d.inFrame = d.header[:0], true
		d.kind, d.length = frameKind(value%(1<<kindBits)), int(value>>kindBits)
		d.content = make([]byte, 0, d.length)
	}
	return nil
}
