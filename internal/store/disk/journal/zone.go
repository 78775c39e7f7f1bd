package journal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"path"
	"slices"
	"sync"

	"kestrel.example/skein/internal/store/disk"
)

// A zone's size is a power of two, and never changes. Its halves are equal:
//
//	label | entries | anything | label
//	label:  "skein" | version[1] | size of a half[4]
//
// Damage that takes both copies of an entry takes the two labels in the middle too, and so cannot pass for a torn write.
const (
	labelSize = 10
	// The bounds are on a half.
	minZone, maxZone = 8 << 10, disk.MaxJournal / 4
	// page is the unit in which a disk fails reads.
	page = 4096
	// markerName is a file that shows that both zones should be there. It stands among the notes, which are stale without
	// the zones, so that whatever keeps or copies the notes keeps it too. Its text is for people.
	markerDir, markerName = "channels", markerDir + "/journal"
	markerText            = "The files journal.0 and journal.1 hold saved messages. Keep them with the rest of the node's folder.\n"
)

var zoneNames = [2]string{"journal.0", "journal.1"}

// stagedSuffix ends the name of a zone in the making.
const stagedSuffix = ".new"

func labelOf(half int64) []byte {
	return binary.BigEndian.AppendUint32([]byte("skein\x05"), uint32(half))
}

// span is a range of bytes in each half.
type span struct{ from, to uint32 }

type zone struct {
	file disk.File
	// half is the size of one, and end where the next entry goes.
	half, end int64
	// texts says where the appends of each folder's files are. Leftovers has those of earlier generations, as far as they reach past end.
	texts, leftovers map[string][]span
}

func (z *zone) room() int64 { return z.half - labelSize - z.end }

// stageZone makes a zone, with one entry unless that is nil, and gives it its name. The folder has yet to be synced.
func stageZone(fsys disk.FS, name string, half int64, entry [][]byte, items []item) (*zone, error) {
	stagedName := name + stagedSuffix
	file, err := fsys.Create(stagedName)
	if err != nil {
		return nil, err
	}
	z := &zone{file: file, half: half, end: labelSize, texts: map[string][]span{}, leftovers: map[string][]span{}}
	label, buffer := [][]byte{labelOf(half)}, new([]byte)
	err = disk.InTurn([]disk.SyncFunc{
		func() error { return z.writeBoth(label, half-labelSize, buffer) },
		func() error { return z.writeBoth(label, 0, buffer) },
		func() error { return z.append(entry, items, buffer) },
		file.Sync,
	})
	if err = errors.Join(err, file.Close()); err == nil {
		err = fsys.Rename(stagedName, name)
	}
	if err == nil {
		z.file, err = fsys.Open(name)
	}
	if err != nil {
		return nil, errors.Join(err, remove(fsys, stagedName))
	}
	return z, nil
}

// append writes an entry, whose first part is all up to the bodies of items.
func (z *zone) append(entry [][]byte, items []item, buffer *[]byte) error {
	if entry == nil {
		return nil
	}
	at := z.end
	z.end += int64(len(entry[0]))
	for _, it := range items {
		from := z.end
		if z.end += lengthOf(it.parts); it.appends() {
			dir := path.Dir(it.name)
			z.texts[dir] = append(z.texts[dir], span{uint32(from), uint32(z.end)})
		}
	}
	return z.writeBoth(entry, at, buffer)
}

// writeBoth writes parts at an offset in each half. It may use buffer to join them.
func (z *zone) writeBoth(parts [][]byte, offset int64, buffer *[]byte) (err error) {
	if file, shares := z.file.(disk.PartsWriter); shares {
		if err = file.WritePartsAt(parts, offset); err == nil {
			err = file.WritePartsAt(parts, z.half+offset)
		}
		return err
	}
	*buffer = (*buffer)[:0]
	for _, part := range parts {
		*buffer = append(*buffer, part...)
	}
	if _, err = z.file.WriteAt(*buffer, offset); err == nil {
		_, err = z.file.WriteAt(*buffer, z.half+offset)
	}
	return err
}

// reopen begins a generation.
func (z *zone) reopen() {
	for dir, spans := range z.leftovers {
		z.leftovers[dir] = z.pastEnd(spans)
	}
	for dir, spans := range z.texts {
		z.leftovers[dir] = append(z.leftovers[dir], spans...)
	}
	maps.DeleteFunc(z.leftovers, func(_ string, spans []span) bool { return len(spans) == 0 })
	clear(z.texts)
	z.end = labelSize
}

// pastEnd cuts leftovers down to what the generation has not overwritten.
func (z *zone) pastEnd(spans []span) []span {
	for i := range spans {
		spans[i].from = max(spans[i].from, uint32(z.end))
	}
	return slices.DeleteFunc(spans, func(s span) bool { return s.from >= s.to })
}

var zeros [maxBatch]byte

// scrub durably zeroes the appends of a folder whose files are all released.
func (z *zone) scrub(dir string) error {
	z.leftovers[dir] = z.pastEnd(z.leftovers[dir])
	spans, buffer := slices.Concat(z.texts[dir], z.leftovers[dir]), new([]byte)
	if len(spans) == 0 {
		return nil
	}
	for _, s := range spans {
		for from := s.from; from < s.to; from += maxBatch {
			if err := z.writeBoth([][]byte{zeros[:min(maxBatch, s.to-from)]}, int64(from), buffer); err != nil {
				return err
			}
		}
	}
	delete(z.texts, dir)
	delete(z.leftovers, dir)
	return z.file.Sync()
}

func (z *zone) closeFile() {
	if z != nil {
		_ = z.file.Close() // all that counts was synced
	}
}

// found is a zone as a start reads it.
type found struct {
	entries []entry
	// damaged is true if any entries may be missing. Broken says that some are, which is also so once the next generation has begun to overwrite them.
	damaged, broken bool
	// unread is why a part of one half could not be read.
	unread error
}

// last returns the head of the last entry, or the zero one.
func (f *found) last() head {
	if len(f.entries) == 0 {
		return head{}
	}
	return f.entries[len(f.entries)-1].head
}

var zoneBuffers = sync.Pool{New: func() any { return new([]byte) }}

func halfOf(file disk.File) int64 {
	return powerOfTwoFrom(min(max(file.Size(), 2*minZone), 2*maxZone)) / 2
}

// readZone fails if neither half will give some page.
func readZone(file disk.File) (f found, err error) {
	half := halfOf(file)
	if data := readEqualHalves(file, half); data != nil {
		return copies{data, data}.find(), nil
	}
	room := zoneBuffers.Get().(*[]byte)
	defer zoneBuffers.Put(room)
	*room = append((*room)[:0], make([]byte, 2*half)...)
	c, bad := copies{(*room)[:half], (*room)[half:]}, map[int64]bool{}
	for i, data := range c {
		if _, err := file.ReadAt(data, int64(i)*half); err == nil {
			continue
		}
		for at := int64(0); at < half; at += page {
			if _, err := file.ReadAt(data[at:][:page], int64(i)*half+at); err != nil && !errors.Is(err, io.EOF) {
				if bad[at] {
					return f, err
				}
				bad[at], f.unread = true, err
			}
		}
	}
	unread := f.unread
	f = c.find()
	f.unread = unread
	return f, nil
}

func (c copies) find() (f found) {
	label := labelOf(int64(len(c[0])))
	f.entries, f.broken = c.entries()
	f.damaged = !bytes.HasSuffix(c[0], label) && !bytes.HasPrefix(c[1], label)
	return f
}

// readEqualHalves returns the content of both halves of a large zone, or nil if they differ or cannot be read. Most of a start's
// time would go into touching new memory, so it keeps one copy, and leaves that untouched where the zone is empty.
func readEqualHalves(file disk.File, half int64) []byte {
	const chunk = int64(len(zeros))
	if half <= chunk {
		return nil
	}
	data, first, second := make([]byte, half), make([]byte, chunk), make([]byte, chunk)
	for at := int64(0); at < half; at += chunk {
		_, err := file.ReadAt(first, at)
		_, secondErr := file.ReadAt(second, half+at)
		if err != nil || secondErr != nil || !bytes.Equal(first, second) {
			return nil
		}
		if !bytes.Equal(first, zeros[:]) {
			copy(data[at:], first)
		}
	}
	return data
}
