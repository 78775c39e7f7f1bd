package chat

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"golang.org/x/term"
)

// Console is where a person or a program types and reads.
type Console struct {
	// ReadLine returns the next line without its ending, or io.EOF.
	ReadLine func() (string, error)
	// Out takes the messages, and Notes all else.
	Out, Notes io.Writer
	// Interactive is whether a person is typing, so that a line may be a command.
	Interactive bool
	// Restore gives the terminal back, so that Ctrl-C is a signal again. It may be called twice.
	Restore func()
}

// Pipes returns a console on plain streams.
func Pipes(in io.Reader, out, notes io.Writer) Console {
	lines := bufio.NewReader(in)
	return Console{Out: out, Notes: notes, Restore: func() {}, ReadLine: func() (string, error) {
		line, err := lines.ReadString('\n')
		if line != "" {
			err = nil
		}
		return strings.TrimPrefix(strings.TrimRight(line, "\r\n"), "\ufeff"), err
	}}
}

// Standard returns the process's console. On a terminal it edits lines itself, so that an arriving
// message does not break into one that is being typed.
func Standard() (Console, error) {
	in, out := int(os.Stdin.Fd()), int(os.Stdout.Fd())
	if !term.IsTerminal(in) || !term.IsTerminal(out) {
		return Pipes(os.Stdin, os.Stdout, os.Stderr), nil
	}
	before, err := term.MakeRaw(in)
	if err != nil {
		return Console{}, fmt.Errorf("set up the terminal: %w", err)
	}
	terminal := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{os.Stdin, os.Stdout}, "> ")
	return Console{
		Out: terminal, Notes: terminal, Interactive: true,
		Restore: sync.OnceFunc(func() {
			terminal.SetPrompt("")
			_, _ = terminal.Write(nil) // erases the prompt
			_ = term.Restore(in, before)
		}),
		ReadLine: func() (string, error) {
			if width, height, err := term.GetSize(out); err == nil && width > 0 {
				_ = terminal.SetSize(width, height)
			}
			line, err := terminal.ReadLine()
			if err == nil { // the message is shown when it comes back from the log
				rows := 1
				if width, _, _ := term.GetSize(out); width > 0 {
					rows += (len([]rune(line)) + len("> ")) / width
				}
				_, _ = fmt.Fprintf(terminal, "\x1b[%dA\x1b[J", rows)
			}
			return line, err
		},
	}, nil
}

// Note tells the user something that is not a message.
func (c Console) Note(format string, args ...any) {
	fmt.Fprintf(c.Notes, "* "+format+"\n", args...)
}
