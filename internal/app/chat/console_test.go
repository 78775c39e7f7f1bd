package chat

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"
	"unicode"

	"pgregory.net/rapid"

	"kestrel.example/skein"
)

const refused = "(refused)"

func readAll(readLine func() (string, error)) (lines []string) {
	for {
		switch line, err := readLine(); {
		case errors.Is(err, errTooLong):
			lines = append(lines, refused)
		case err != nil:
			return lines
		default:
			lines = append(lines, line)
		}
	}
}

func edited(keys io.Reader) []string {
	return readAll(newEditor(keys, io.Discard, func() (int, int) { return 0, 0 }).ReadLine)
}

func TestMessageThatArrivesWithAnEnterIsNotErased(t *testing.T) {
	var screen strings.Builder
	var e *editor
	sizings, shown := 0, make(chan struct{})
	e = newEditor(strings.NewReader("hello\r"), &screen, func() (int, int) {
		if sizings++; sizings == 2 { // the line is entered, and not yet erased
			go func() { _, _ = e.Write([]byte("news\n")); close(shown) }()
			select {
			case <-shown:
			case <-time.After(100 * time.Millisecond):
			}
		}
		return 80, 24
	})
	line, err := e.ReadLine()
	<-shown
	if _, stays, _ := strings.Cut(screen.String(), "\x1b[J"); line != "hello" || !strings.Contains(stays, "news") {
		t.Errorf("the line is %q, %v, and the screen got %q", line, err, screen.String())
	}
}

func TestPipedLinesAreWholeOrRefused(t *testing.T) {
	full := strings.Repeat("x", 20)
	input := "\ufeff" + full + "\r\n\ufeffa\r\r\n" + full + "y\n" + strings.Repeat(full, 9) + "\nb\n" + full + full
	got := readAll(pipes(strings.NewReader(input), nil, nil, len(full)).ReadLine)
	if want := []string{full, "\ufeffa\r", refused, refused, "b", refused}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestTerminalLinesAreWholeOrRefused(t *testing.T) {
	long, over := strings.Repeat("row, é\t", 1500), strings.Repeat("x", skein.MaxPayload+5)
	for keys, want := range map[string][]string{
		long + "\r":                               {long},
		over + "\rnext\r":                         {refused, "next"},
		over + "\x15again\r":                      {"again"},
		"caf\xe9 \ufffd\r":                        {"caf\xff \ufffd"},
		"ac\x1b[Db\x1b[Cdx\x7f\r\x1b[A\r":         {"abcd", "abcd"},
		"\x1bhello\r":                             {"hello"},
		pasteStart + "a\x03\x1b[1m\rb\x1b[201~\r": {"a\x03\x1b[1m", "b"},
	} {
		if got := edited(strings.NewReader(keys)); !slices.Equal(got, want) {
			t.Errorf("%.40q gave %.40q, want %.40q", keys, got, want)
		}
	}
}

func TestAnyPastedTextReachesTheLine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringOf(rapid.Rune().Filter(func(r rune) bool {
			return r != '\r' && r != '\n' && !unicode.Is(unicode.Noncharacter_Code_Point, r)
		})).Draw(t, "text")
		if got := edited(iotest.OneByteReader(strings.NewReader(pasteStart + text + pasteEnd + "\r"))); !slices.Equal(got, []string{text}) {
			t.Fatalf("got %q", got)
		}
	})
}
