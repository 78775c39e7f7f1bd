package journal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"

	"kestrel.example/skein/internal/store/disk"
)

// On a full disk a spoiled journal can neither be emptied nor take a release. The items of all settled files are then turned into
// releases where they stand, and their bodies zeroed. Each step changes one half of a zone, and a replay can do with the other.
// That reads both zones whole, so what it leaves is remembered: a keeper may have to scrub thousands of folders in one commit.

// mishaps is what has gone wrong in the present zones.
type mishaps struct {
	// failedIn, unless 0, is the generation of an entry whose write has failed, and failedAt its offset. It must go whole.
	failedIn uint32
	failedAt int64
	// unsynced is true after a scrub has failed. The system may then show bytes that it will never write.
	unsynced bool
	// left, unless nil, holds the files whose bodies the last scrub in place has left in the zones.
	left map[string]bool
}

// knownClean reports whether a scrub in place has left nothing of a folder's. The caller holds writing.
func (j *Journal) knownClean(dir string) bool {
	for name := range j.left {
		if path.Dir(name) == dir {
			return false
		}
	}
	return j.left != nil && len(j.pick(scrubbedWith(dir))) == 0
}

// scrubInPlace does that for a folder whose files are all settled. The caller holds writing.
func (j *Journal) scrubInPlace(dir string) error {
	// A failed try to empty the journal may have removed or replaced a zone, which a power loss would bring back as it was.
	if err := j.SyncDir("."); err != nil {
		return err
	}
	asked, owed, left := j.names(scrubbedWith(dir)), j.names(isOwed), map[string]bool{}
	needed := func(name string) bool { return asked[name] || path.Dir(name) == dir }
	may := func(name string) bool { return !owed[name] }
	for _, name := range zoneNames {
		file, err := j.FS.Open(name)
		if err == nil {
			err = errors.Join(j.scrubZone(file, needed, may, left), file.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			j.unsynced, j.left = true, nil
			return err
		}
	}
	j.unsynced, j.left = false, left
	j.mu.Lock()
	defer j.mu.Unlock()
	maps.DeleteFunc(j.files, func(name string, _ *heldFile) bool { return !owed[name] && !left[name] })
	return nil
}

func (j *Journal) names(pick func(*heldFile) bool) map[string]bool {
	names := map[string]bool{}
	for _, f := range j.pick(pick) {
		names[f.name] = true
	}
	return names
}

// scrubZone releases all the files that it may, and adds the others to left. It writes nothing if it has none that is needed,
// since even overwriting can take room.
func (j *Journal) scrubZone(file disk.File, needed, may func(name string) bool, left map[string]bool) error {
	half := halfOf(file)
	data := make([]byte, 2*half)
	if _, err := file.ReadAt(data, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	c := copies{data[:half], data[half:]}
	entries, _ := c.entries()
	entries = slices.DeleteFunc(entries, func(e entry) bool { return e.generation == j.failedIn && e.end > j.failedAt })
	_, _, enough, _ := scrubbed(entries, half, needed)
	inner := func(half []byte) []byte { return half[labelSize : len(half)-labelSize] }
	needless := !j.unsynced && bytes.Equal(inner(c[0]), inner(enough)) && bytes.Equal(inner(c[1]), inner(enough))
	for _, e := range entries {
		for _, it := range e.items {
			if it.parts != nil && it.kind != kindRelease && (needless || !may(it.name)) {
				left[it.name] = true
			}
		}
	}
	if needless {
		return nil
	}
	whole, zeroed, released, end := scrubbed(entries, half, may)
	// A replay takes an entry's head from the first half that has it, and each body from any that matches.
	for _, step := range []struct {
		half int64
		to   []byte
	}{{1, whole}, {0, zeroed}, {0, released}, {1, released}} {
		if err := change(file, step.half*half, c[step.half][:half-labelSize], step.to, int(end)); err != nil {
			return err
		}
	}
	return nil
}

// scrubbed returns three states of a half: with the entries, and zeros after their end; with the picked bodies zeroed too; and
// with those items as releases.
func scrubbed(entries []entry, half int64, pick func(name string) bool) (whole, zeroed, released []byte, end int64) {
	whole, zeroed, released = make([]byte, half), make([]byte, half), make([]byte, half)
	at := int64(labelSize)
	for _, e := range entries {
		for _, state := range [][]byte{whole, zeroed, released} {
			copy(state[at:], e.raw)
		}
		head := released[at:][:len(e.raw)]
		for i, it := range e.items {
			place := e.places[i]
			if it.parts == nil { // it is released already, or torn and must stay so
				continue
			}
			if copy(whole[place.body:], it.parts[0]); pick(it.name) {
				head[place.kind] = byte(kindRelease)
				binary.BigEndian.PutUint32(head[place.sum:], checksum(0, zeroed[place.body:][:len(it.parts[0])]))
			} else {
				copy(zeroed[place.body:], it.parts[0])
				copy(released[place.body:], it.parts[0])
			}
		}
		binary.BigEndian.PutUint32(head, checksum(uint32(at), head[sumSize:]))
		at = e.end
	}
	return whole, zeroed, released, at
}

// change durably turns the half at an offset, but for its label, from one content into another. Past the bytes in use it writes
// only the pages that differ, since the others may be holes.
func change(file disk.File, offset int64, from, to []byte, used int) error {
	for start := 0; start < len(from); start += page {
		at, end := max(start, labelSize), min(start+page, len(from))
		if at >= used && bytes.Equal(from[at:end], to[at:end]) {
			continue
		}
		if _, err := file.WriteAt(to[at:end], offset+int64(at)); err != nil {
			return err
		}
		copy(from[at:end], to[at:end])
	}
	return file.Sync()
}
