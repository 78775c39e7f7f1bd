// Package transfer moves byte streams from servers to a reader, at a pace that the reader sets.
//
// A server cuts its streams into numbered packets, called cells. It may send a cell only if the reader has granted
// credit for that number. The reader grants credit in requests. Each request holds the reader's whole state and replaces
// the one before, so a lost request needs no repair. For example: "you may send up to cell 140, at 3,000 cells a second.
// Of cells 90 to 110, I lack 93 and 104."
//
// The server keeps no copy of what it has sent. It remembers which byte ranges each cell held, and when the reader
// reports a cell as lost, it reads those ranges from the [Source] again and sends them in a new cell. A timer never
// repeats data. After a silence the server sends an empty cell, whose number shows the reader what it has missed.
//
// A node has one [Reader], with a [Flow] for each session that it reads from. All flows share one congestion window. A
// node that serves has one [Server], with a [Sender] for each session. All senders share one egress budget.
//
// The package knows nothing of keys or addresses. Package session seals the cells and requests, and opens the streams.
package transfer

import (
	"errors"

	"kestrel.example/skein/internal/base/mono"
)

// Source holds the bytes of a stream at its server. Its methods may wake or stop any stream.
type Source interface {
	// ReadAt copies the bytes from an offset into p. A short count with a nil error means that there are no more for
	// now, and that the source's owner will call [Stream.Wake] when there are. io.EOF ends the stream after the bytes that
	// were returned, and any other error but [ErrLoading] aborts it. Bytes that were lost are read again, and must not have changed.
	ReadAt(p []byte, offset int64) (int, error)
	// Release says that the reader has all bytes before an offset, so that they will not be read again.
	Release(offset int64)
	// Close is called exactly once, however the stream ends.
	Close()
}

// Sink takes the bytes of a stream at its reader. Its methods may open and cancel streams.
type Sink interface {
	// Write takes the next bytes, in order. They are valid only during the call.
	Write(now mono.Time, p []byte)
	// End is the last call. The error is nil if the source has reached io.EOF and all its bytes were written.
	End(now mono.Time, err error)
}

// ErrLoading is what a source returns with a short count if it has more bytes, but not at hand. It works like a nil error,
// except that the sender spends no parity on the bytes before the pause.
var ErrLoading = errors.New("the next bytes are being loaded")

// The errors that [Sink.End] takes.
var (
	ErrAborted = errors.New("the server has aborted the stream")
	ErrBroken  = errors.New("the session ended in the middle of the stream")
)

// Output seals and sends one cell or request. The content is valid only during the call. Numbers start at 1 and never repeat.
type Output func(number uint32, content []byte)
