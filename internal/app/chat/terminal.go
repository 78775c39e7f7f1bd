package chat

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"sync"
	"unicode/utf8"

	"golang.org/x/term"

	"kestrel.example/skein"
)

const (
	prompt = "> "
	escape = '\x1b'
	// A terminal puts these round what is pasted.
	pasteStart, pasteEnd = "\x1b[200~", "\x1b[201~"
)

// Noncharacters, which Unicode leaves to programs, stand in the line for what the editor cannot hold.
const (
	markInvalid = '\ufdd0' + iota
	markReplacement
	markEscape
	markCut
)

// keySequence matches what follows the escape of an arrow or a function key.
var keySequence = regexp.MustCompile(`^(\[[0-9;]*[A-Za-z~]|O[A-S])`)

var unmark = strings.NewReplacer(string(markInvalid), "\xff", string(markReplacement), "\ufffd", string(markEscape), "\x1b")

// terminal returns a console that edits lines itself, so that an arriving message does not break into one that
// is being typed.
func terminal(in, out *os.File) (Console, error) {
	before, err := term.MakeRaw(int(in.Fd()))
	if err != nil {
		return Console{}, fmt.Errorf("set up the terminal: %w", err)
	}
	editor := newEditor(in, out, func() (width, height int) {
		width, height, _ = term.GetSize(int(out.Fd())) // zero leaves the editor's own guess
		return width, height
	})
	editor.overrun = typedEarly(in) > cookedLine
	editor.screen.SetBracketedPasteMode(true)
	return Console{
		Out: editor, Notes: editor, ReadLine: editor.ReadLine, Pasted: editor.Pasted, Interactive: true,
		Restore: sync.OnceFunc(func() {
			editor.screen.SetBracketedPasteMode(false)
			editor.screen.SetPrompt("")
			_, _ = editor.screen.Write(nil) // erases the prompt
			_ = term.Restore(int(in.Fd()), before)
		}),
	}, nil
}

// editor erases each line that is entered, since the message is shown when it comes back from the log.
type editor struct {
	screen *term.Terminal
	keys   keyboard
	size   func() (width, height int)
	// overrun is true until the first line is read, if the terminal may have cut that while it still edited lines itself.
	overrun bool
	// turn is held by ReadLine except while it waits for a key. Output between an Enter and the erasing would be erased instead.
	turn sync.Mutex
}

func newEditor(in io.Reader, out io.Writer, size func() (width, height int)) *editor {
	e := &editor{keys: keyboard{in: bufio.NewReader(in)}, size: size}
	e.screen = term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{e, out}, prompt)
	return e
}

func (e *editor) Read(p []byte) (int, error) {
	e.turn.Unlock()
	defer e.turn.Lock()
	return e.keys.Read(p)
}

func (e *editor) Write(p []byte) (int, error) {
	e.turn.Lock()
	defer e.turn.Unlock()
	return e.screen.Write(p)
}

func (e *editor) ReadLine() (string, error) {
	e.turn.Lock()
	defer e.turn.Unlock()
	if width, height := e.size(); width > 0 {
		_ = e.screen.SetSize(width, height)
	}
	line, err := e.screen.ReadLine()
	if err != nil {
		return "", err
	}
	rows := 1
	if width, _ := e.size(); width > 0 {
		rows += (utf8.RuneCountInString(line) + len(prompt)) / width
	}
	_, _ = fmt.Fprintf(e.screen, "\x1b[%dA\x1b[J", rows)
	line, err = typed(line)
	cut := e.overrun && len(line) > cookedLine
	if e.overrun = false; cut {
		return "", fmt.Errorf("%w, before the prompt shows; paste it again", tooLong(cookedLine))
	}
	return line, err
}

func (e *editor) Pasted() bool { return e.keys.pasted }

// typed returns the text that a line of the editor stands for.
func typed(line string) (string, error) {
	if strings.ContainsRune(line, markCut) {
		return "", tooLong(skein.MaxPayload)
	}
	return unmark.Replace(line), nil
}

// keyboard feeds the editor, which would drop tabs, bytes that are not UTF-8, and all of a line after 4,096
// characters, in silence. It keeps whatever is pasted, so each character of text reaches it as a paste of its own.
type keyboard struct {
	in      *bufio.Reader
	ready   bytes.Buffer
	pasting bool
	length  int // the bytes of text entered since the line began
	// passage is true if the line has part of a paste of several lines, and pasted if the last one had.
	passage, pasted bool
	// midText is false while the line may be empty, and typedSlash true if a slash was then typed.
	midText, typedSlash bool
}

func (k *keyboard) Read(p []byte) (int, error) {
	for k.ready.Len() == 0 {
		if err := k.next(); err != nil {
			return 0, err
		}
	}
	return k.ready.Read(p)
}

func (k *keyboard) next() error {
	r, size, err := k.in.ReadRune()
	if r == '/' && !k.midText {
		k.typedSlash = !k.pasting
	}
	switch {
	case err != nil:
		return err
	case r == escape && k.skip(pasteStart[1:]):
		k.pasting = true
	case r == escape && k.skip(pasteEnd[1:]):
		k.pasting = false
	case r == '\r' || r == '\n':
		k.endLine(r)
	case r == escape && !k.pasting:
		k.sequence()
	case !k.pasting && r != '\t' && (r < ' ' || r == '\x7f'):
		k.length = min(k.length, skein.MaxPayload/2) // it may have erased some text, and a cut line's mark with it
		k.midText = false
		k.ready.WriteRune(r)
	default:
		k.midText = true
		k.text(r, size)
	}
	return nil
}

func (k *keyboard) endLine(r rune) {
	if k.pasting && r == '\r' {
		k.skip("\n")
	}
	k.pasting = k.pasting && !k.skip(pasteEnd)
	k.length, k.pasted, k.passage = 0, (k.passage || k.pasting) && !k.typedSlash, k.pasting
	k.midText, k.typedSlash = false, false
	k.ready.WriteRune(r)
}

// sequence passes on the key whose escape has just been read. The Escape key alone does nothing, and takes no text with it.
func (k *keyboard) sequence() {
	waiting, _ := k.in.Peek(k.in.Buffered())
	if key := keySequence.Find(waiting); key != nil {
		k.ready.WriteString("\x1b[" + string(key[1:]))
		_, _ = k.in.Discard(len(key))
	}
}

// skip reads text if it comes next. It waits for more input only while what has come is the start of text.
func (k *keyboard) skip(text string) bool {
	for n := range len(text) {
		if next, _ := k.in.Peek(n + 1); string(next) != text[:n+1] {
			return false
		}
	}
	_, _ = k.in.Discard(len(text))
	return true
}

func (k *keyboard) text(r rune, size int) {
	if k.length > skein.MaxPayload {
		return // the line has its mark
	}
	switch k.length += size; {
	case k.length > skein.MaxPayload:
		r = markCut
	case r == utf8.RuneError && size == 1, r >= markInvalid && r <= markCut:
		r = markInvalid
	case r == utf8.RuneError:
		r = markReplacement
	case r == escape:
		r = markEscape
	}
	k.ready.WriteString(pasteStart + string(r) + pasteEnd)
}
