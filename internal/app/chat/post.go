// Package chat is a chat room on a terminal or a pair of pipes.
package chat

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"kestrel.example/skein"
)

// post is the payload that this package and the chat page exchange, as JSON.
type post struct {
	Name    string  `json:"name,omitempty"`
	Text    *string `json:"text"`
	ReplyTo string  `json:"reply_to,omitempty"`
	// Written is an RFC 3339 time, which only the page shows. It is raw so that any value decodes.
	Written json.RawMessage `json:"written,omitempty"`
}

// encode returns the payload of a post that is written now.
func (p post) encode() []byte {
	p.Written = time.Now().UTC().AppendFormat(nil, `"`+time.RFC3339+`"`)
	var b strings.Builder
	encoder := json.NewEncoder(&b)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(p) // strings always encode
	return []byte(strings.TrimSuffix(b.String(), "\n"))
}

// postOf returns what to show for a message.
func postOf(m skein.Message) post {
	if m.Erased || m.Void {
		return post{Text: new("(a moderator has removed this message)")}
	}
	if m.Unsupported {
		return post{Text: new("(this message needs a later version of Skein)")}
	}
	return decode(m.Payload)
}

// decode reads a post. Any other payload is taken as plain text.
func decode(payload []byte) post {
	var p post
	if !utf8.Valid(payload) || json.Unmarshal(payload, &p) != nil || p.Text == nil {
		return post{Text: new(string(payload))}
	}
	return p
}

// Printable escapes whatever in text could start a line, move the cursor, command the terminal or reverse
// the text after it.
func Printable(text string) string {
	var b strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		switch {
		case r == '\n':
			b.WriteString(`\n`)
		case r == '\t':
			b.WriteRune(r)
		case size == 1 && (r == utf8.RuneError || unicode.IsControl(r)):
			fmt.Fprintf(&b, `\x%02x`, text[0])
		case unicode.In(r, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control):
			fmt.Fprintf(&b, `\u%04x`, r)
		default:
			b.WriteRune(r)
		}
		text = text[size:]
	}
	return b.String()
}

// clip shortens text to about the given number of characters.
func clip(text string, characters int) string {
	if clipped := fmt.Sprintf("%.*s", characters, text); len(clipped) < len(text) {
		return clipped + "…"
	}
	return text
}
