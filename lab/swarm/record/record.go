// Package record keeps what one phone's app did and what its socket carried, in files that are
// mapped into memory. Writing costs no system call, survives SIGKILL, and can be read live by
// another process. The files are read on the machine that wrote them, so they use its byte order.
package record

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/plan"
)

// Kind says what an [Event] tells.
type Kind uint32

// The kinds of event. Zero marks the end of a log.
const (
	Sending      Kind = iota + 1 // Send is about to be called for Seq, which was due at Then
	Saved                        // Send returned ID for Seq
	Refused                      // Send failed for Seq
	Got                          // the app got Seq, with ID, and stands at Position
	Stored                       // Seq is in the log, though the app has not read it
	Confirmed                    // ID was confirmed
	Missing                      // ID was declared missing
	Repaired                     // ID came by repair
	SetBack                      // the app is again as it was at Then
	Began                        // the app, which joined from now, has found its start
	Gap                          // the app was told that ID is given up
	Trimmed                      // so many entries as Seq says left the log unread
	Keeps                        // the log, which has a retention limit, starts after Position
	Slept                        // the app has put its node to sleep, or comes back asleep from a fault
	Woke                         // all its channels are awake
	Looked                       // the look that was due at Then has synced the channel, and read it
	LookedInVain                 // that look was cut short
	LookCost                     // that look is done in all channels, and took so many bytes as Seq says, beyond the messages
	Kept                         // ID was kept, and so were the messages that the app sent before it
	Pushed                       // the keeper has pushed Seq to Phone, where it is due at Then
	PushWoke                     // a push has woken a channel
	EndedAsleep                  // the process was ended, for a sleep that was due at Then
	Joined                       // in the warm-up, the channel is synced and has its fleet
	Subscribed                   // a call of Subscribe has succeeded
)

// Position is where an app stands in a channel's log.
type Position struct{ Index, Hash uint64 }

// Event is one line of an app's record. Its kind says which fields are set.
type Event struct {
	Kind         Kind
	Channel      int32
	At, Then     mono.Time
	Seq          plan.Seq
	Late, Repeat bool // of Got: the entry's marks
	ByKeepers    bool // of Looked
	Lost         bool // of Pushed
	Phone        int32
	Size         int32 // of Got: the encoded size of the message, or zero if the app was not told
	ID           wire.ID
	Position     Position
}

const eventSize = int64(unsafe.Sizeof(Event{}))

// window is how many events are mapped at a time. They fill whole pages, as eventSize is a multiple of 4.
var window = int64(os.Getpagesize() / 4)

// mapped maps count values of T from the file at path, at offset. It makes and grows the file as needed.
func mapped[T any](path string, offset int64, count int) (_ []T, err error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	var zero T
	size := count * int(unsafe.Sizeof(zero))
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	// Real zeros, not a hole: a full disk is then an error here, not a SIGBUS later.
	if lack := offset + int64(size) - info.Size(); lack > 0 {
		if _, err := f.WriteAt(make([]byte, lack), info.Size()); err != nil {
			return nil, err
		}
	}
	memory, err := unix.Mmap(int(f.Fd()), offset, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), count), nil
}

func bytesOf[T any](values []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&values[0])), len(values)*int(unsafe.Sizeof(values[0])))
}

// Log is the writing end of an app's record. It is safe for concurrent use. It keeps no file open, since thousands of phones
// may share a process.
type Log struct {
	mu     sync.Mutex
	path   string
	events []Event // the mapped window, or nil
	count  int64
	err    error
}

// Append opens the record at path, of which at least known events are written, and stands at its end.
func Append(path string, known int64) (*Log, error) {
	count, err := Read(path, known, func(Event) {})
	if err != nil {
		return nil, err
	}
	return &Log{path: path, count: count}, nil
}

// Add appends e. An event and the position in it are kept together or not at all, because the kind
// is stored last. After Close or an error, Add only returns an error.
func (l *Log) Add(e Event) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil && l.events == nil {
		l.events, l.err = mapped[Event](l.path, l.count/window*window*eventSize, int(window))
	}
	if l.err != nil {
		return l.err
	}
	slot, kind := &l.events[l.count%window], e.Kind
	e.Kind = 0
	*slot = e
	atomic.StoreUint32((*uint32)(&slot.Kind), uint32(kind))
	if l.count++; l.count%window == 0 {
		l.err = l.unmap()
	}
	return l.err
}

func (l *Log) unmap() error {
	events := l.events
	if l.events = nil; events == nil {
		return nil
	}
	return unix.Munmap(bytesOf(events))
}

// Close ends the log.
func (l *Log) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := l.unmap()
	l.err = os.ErrClosed
	return err
}

// Read passes to visit the events of the record at path from number from on, and returns the
// number of the next one. An absent record is empty.
func Read(path string, from int64, visit func(Event)) (int64, error) {
	f, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return from, nil
	} else if err != nil {
		return from, err
	}
	defer f.Close()
	var events [64]Event
	for {
		n, err := f.ReadAt(bytesOf(events[:]), from*eventSize)
		whole := events[:int64(n)/eventSize]
		if end := slices.IndexFunc(whole, func(e Event) bool { return e.Kind == 0 }); end >= 0 {
			whole = whole[:end]
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return from, err
		} else if len(whole) == 0 {
			return from, nil
		}
		// The system copies in any order, so it may have taken an event's kind after it was stored, and the rest before.
		if _, err := f.ReadAt(bytesOf(whole), from*eventSize); err != nil {
			return from, err
		}
		for _, e := range whole {
			visit(e)
		}
		from += int64(len(whole))
	}
}
