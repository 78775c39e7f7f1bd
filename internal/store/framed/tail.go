package framed

import (
	"kestrel.example/skein/internal/store/disk"
)

// Tail is a file that grows by frames. Its header holds the mark: how much of it has been synced. A bad
// frame before the mark is damage, and one after it is a write that a crash tore.
type Tail struct {
	File disk.File // nil until the first frame
	Size int64     // of the frames that count
	// Excess is true if the file may hold more than size, which must go before the next write.
	Excess bool
	// InDoubt is what Open found past the mark, if it had no room to write that again. It is written with each cut.
	InDoubt Extent
	// Unsynced is true if the file has changed since the last commit began.
	Unsynced bool
	Scratch  []byte // for the head of the next frame
	Fresh    Fresh
	// Lent is true once a journal may have stood in for a sync of the file.
	Lent bool
}

func (t *Tail) AppendHeader(mark ...uint64) error {
	_, err := t.AppendFrame(BeginHeader(t.Scratch, mark), nil)
	return err
}

// AppendFrame ends a head, writes it with its body, and returns where the body went.
func (t *Tail) AppendFrame(head, body []byte) (Extent, error) {
	t.Scratch = head
	if err := t.Truncate(); err != nil {
		return Extent{}, err
	}
	e := End(head, t.Size, body)
	if err := t.File.Append(head, body); err != nil {
		return Extent{}, err
	}
	t.Size, t.Unsynced = e.End(), true
	t.Fresh.add(head, body)
	return e, nil
}

// Mark records what a sync has covered. The next sync, or the system, makes that durable in turn. An
// old mark only detects less damage, so a failure here is ignored.
func (t *Tail) Mark(values ...uint64) {
	if t.File != nil {
		t.Scratch = EncodeHeader(t.Scratch, values)
		_, _ = t.File.WriteAt(t.Scratch, 0)
	}
}

// Cut forgets all past size, and reports whether there was any. If the disk refuses, the next write or
// commit tries again.
func (t *Tail) Cut(size int64) bool {
	if t.Size <= size {
		return false
	}
	t.Size, t.Excess, t.Fresh = size, true, Fresh{Spoilt: true}
	_ = t.Truncate()
	return true
}

func (t *Tail) Truncate() error {
	if !t.Excess || t.File == nil {
		return nil
	}
	if err := t.File.Truncate(t.Size); err != nil {
		return err
	}
	if err := t.WriteAgain(t.InDoubt); err != nil {
		return err
	}
	t.Excess, t.Unsynced, t.Fresh = false, true, Fresh{Spoilt: true}
	return nil
}

func (t *Tail) WriteAgain(e Extent) error {
	if e.Length == 0 {
		return nil
	}
	data := make([]byte, e.Length)
	if err := ReadFull(t.File, data, int64(e.Offset)); err != nil {
		return err
	}
	_, err := t.File.WriteAt(data, int64(e.Offset))
	return err
}

// CloseFile closes the file but keeps its state, so that it can be opened again.
func (t *Tail) CloseFile() {
	Release(t.File)
	t.File = nil
}

func (t *Tail) Close() {
	Release(t.File)
	*t = Tail{}
}

// maxFresh bounds the frames that a tail keeps for the journal, in bytes.
const maxFresh = 128 << 10

// Fresh is the frames that a tail has taken since its last commit began.
type Fresh struct {
	// Parts holds each head and body. The heads are copied to the end of heads.
	Parts [][]byte
	heads []byte
	Bytes int64
	// Creates is true if they are the file's first, and Spoilt if the file has changed in a way that they do not show.
	Creates, Spoilt bool
}

func (f *Fresh) add(head, body []byte) {
	if f.Bytes += int64(len(head) + len(body)); f.Spoilt || f.Bytes > maxFresh {
		*f = Fresh{Spoilt: true}
		return
	}
	f.heads = append(f.heads, head...)
	f.Parts = append(f.Parts, f.heads[len(f.heads)-len(head):], body)
}
