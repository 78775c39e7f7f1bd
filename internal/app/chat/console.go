package chat

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/term"

	"kestrel.example/skein"
)

// cookedLine is the longest line, in bytes, that is taken from a terminal that edits lines itself. Linux drops
// what follows the first 4,095 in silence, so a line near that length may have been cut.
const cookedLine = 4000

// These errors refuse one line. The next can be read.
var (
	errTooLong = errors.New("it is too long")
	errNotUTF8 = errors.New("it is not UTF-8 text, but perhaps UTF-16 or Latin-1; convert it, as with iconv")
)

// Console is where a person or a program types and reads.
type Console struct {
	// ReadLine returns the next line without its ending, errTooLong, or io.EOF.
	ReadLine func() (string, error)
	// Out takes the messages, and Notes all else.
	Out, Notes io.Writer
	// Interactive is whether a person is typing, so that a line may be a command.
	Interactive bool
	// Pasted, unless nil, reports whether the last line came in a paste of several lines. Such a line is never a command.
	Pasted func() bool
	// Restore gives the terminal back, so that Ctrl-C is a signal again. It may be called twice.
	Restore func()
}

// Standard returns the process's console.
func Standard() (Console, error) {
	switch {
	case !term.IsTerminal(int(os.Stdin.Fd())):
		return pipes(os.Stdin, os.Stdout, os.Stderr, skein.MaxPayload), nil
	case !term.IsTerminal(int(os.Stdout.Fd())):
		return pipes(os.Stdin, os.Stdout, os.Stderr, cookedLine), nil
	}
	return terminal(os.Stdin, os.Stdout)
}

// pipes returns a console on plain streams. It holds no more than limit bytes of a line.
func pipes(in io.Reader, out, notes io.Writer, limit int) Console {
	const byteOrderMark = "\ufeff"
	lines, first := bufio.NewReaderSize(in, len(byteOrderMark)+limit+len("\r\n")), true
	return Console{Out: out, Notes: notes, Restore: func() {}, ReadLine: func() (string, error) {
		line, more, err := lines.ReadLine()
		if first {
			line, first = bytes.TrimPrefix(line, []byte(byteOrderMark)), false
		}
		if !more && len(line) <= limit {
			return string(line), err
		}
		for more {
			_, more, _ = lines.ReadLine()
		}
		return "", tooLong(limit)
	}}
}

func tooLong(limit int) error { return fmt.Errorf("%w: the limit here is %d bytes", errTooLong, limit) }

// Note tells the user something that is not a message.
func (c Console) Note(format string, args ...any) {
	fmt.Fprintf(c.Notes, "* "+format+"\n", args...)
}
