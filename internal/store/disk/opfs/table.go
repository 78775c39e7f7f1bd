//go:build js

package opfs

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"syscall/js"
)

// ErrDamaged means that a folder has files, but no table that names them.
var ErrDamaged = errors.New("both copies of the folder's table of files are damaged")

var slotNames = [2]string{"table-a", "table-b"}

// slotStep is the unit in which a slot grows, in bytes. It is also the least room to spare, so that a rename works on a full quota.
const slotStep = 4096

// table names the stored files. It has two slots, and each holds
//
//	SHA-256 of the JSON | JSON | a zero byte | anything
//
// The valid slot with the higher serial counts. A change flushes one slot, which its serial picks, while the other has the last
// change on disk. It then copies that to the other slot, so that damage to either loses nothing.
type table struct {
	content
	slots [2]*handle
}

type content struct {
	ID     string
	Serial uint64
	Names  map[string]uint64
}

// openTable makes a table only if all the stored files are empty. Deleting a folder can leave such files.
func openTable(dir js.Value, numbers []uint64) (_ *table, err error) {
	t, newest := &table{}, 0
	defer func() {
		for _, slot := range t.slots {
			if err != nil && slot != nil {
				slot.close()
			}
		}
	}()
	for i, name := range slotNames {
		if t.slots[i], err = openHandle(dir, name); err != nil {
			return nil, err
		}
		stored := make([]byte, t.slots[i].size)
		if _, err := t.slots[i].ReadAt(stored, 0); err != nil {
			return nil, err
		}
		if found := decode(stored); found.Serial > t.Serial {
			t.content, newest = found, i
		}
	}
	if t.Serial == 0 {
		if err := checkEmpty(dir, numbers); err != nil {
			return nil, err
		}
		t.content = content{ID: rand.Text(), Names: map[string]uint64{}}
		return t, t.change(func(map[string]uint64) {})
	}
	// A worker may have been killed before its flush, and a slot may be damaged. So the other slot gets a copy, and both are flushed.
	return t, errors.Join(t.slots[newest].flush(), t.store(t.content, t.slots[1-newest], t.slots[newest]))
}

func checkEmpty(dir js.Value, numbers []uint64) error {
	for _, number := range numbers {
		h, err := openHandle(dir, entryOf(number))
		if err != nil {
			return err
		}
		h.close()
		if h.size > 0 {
			return ErrDamaged
		}
	}
	return nil
}

// decode returns zero for a slot that is not valid.
func decode(stored []byte) (c content) {
	if len(stored) < sha256.Size {
		return c
	}
	text, _, _ := bytes.Cut(stored[sha256.Size:], []byte{0})
	if sha256.Sum256(text) != [sha256.Size]byte(stored) || json.Unmarshal(text, &c) != nil {
		return content{}
	}
	return c
}

// checkRoom fails if the disk cannot take a few more pages. It comes before a stored file is made or removed: if Chromium cannot
// write that into its own database, it loses sight of all the site's files, or crashes.
func (t *table) checkRoom() error {
	slot, size := t.slots[0], t.slots[0].size
	if err := slot.Append(make([]byte, 4*slotStep), nil); err != nil {
		return err
	}
	return slot.Truncate(size)
}

// change edits the names durably, or leaves them as they were.
func (t *table) change(edit func(names map[string]uint64)) error {
	next := content{t.ID, t.Serial + 1, maps.Clone(t.Names)}
	edit(next.Names)
	return t.store(next, t.slots[next.Serial%2], t.slots[t.Serial%2])
}

// store makes next durable in the first slot, and copies it to the second.
func (t *table) store(next content, first, second *handle) error {
	text, _ := json.Marshal(next) // strings and numbers always encode
	sum := sha256.Sum256(text)
	encoded := slices.Concat(sum[:], text, []byte{0})
	room := int64(len(encoded))
	if len(next.Names) > len(t.Names) {
		room += slotStep
	}
	for _, slot := range t.slots {
		if slot.size < room {
			if err := slot.Append(make([]byte, room+slotStep-slot.size), nil); err != nil {
				return err
			}
		}
	}
	if _, err := first.WriteAt(encoded, 0); err != nil {
		return err
	}
	if err := first.flush(); err != nil {
		return err
	}
	t.content = next
	_, _ = second.WriteAt(encoded, 0) // the first slot has it
	return nil
}
