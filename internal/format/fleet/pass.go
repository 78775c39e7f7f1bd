package fleet

import (
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"

	"kestrel.example/skein/internal/format/wire"
)

const passPrefix = "skeinfleet1" //nolint:gosec // a label, not a credential

// Pass is all that an app needs to use a fleet. With no token it reaches only the channels that the fleet has already.
//
// Its text is "skeinfleet1" and then, in URL-safe base64:
//
//	length, list | length, token
type Pass struct {
	List  *List
	Token Token
}

// String returns the text.
func (p Pass) String() string {
	return passPrefix + base64.RawURLEncoding.EncodeToString(appendSized(appendSized(nil, p.List.Raw), p.Token))
}

// notBase64 matches what a mail or an editor may put into a pass, such as line breaks and the marks of a quotation.
var notBase64 = regexp.MustCompile(`[^\w-]+`)

// anyCasePrefix matches the prefix as an editor may have capitalised it. What follows is base64, whose case matters.
var anyCasePrefix = regexp.MustCompile(`(?i)` + passPrefix)

// ParsePass finds the one pass in a text, whatever words surround it, and checks the signatures.
func ParsePass(text string) (found Pass, err error) {
	failure := fmt.Errorf("%w: a fleet's pass starts with %q", ErrInvalid, passPrefix)
	for _, encoded := range anyCasePrefix.Split(notBase64.ReplaceAllString(text, ""), -1)[1:] {
		switch p, err := decodePass(encoded); {
		case err != nil:
			failure = err
		case found.List != nil && found.String() != p.String():
			return Pass{}, fmt.Errorf("%w: the text holds several passes; give one", ErrInvalid)
		default:
			found = p
		}
	}
	if found.List == nil {
		return Pass{}, failure
	}
	return found, nil
}

// shortestPass is less than the length of any pass, and enough to hold letters of both cases.
const shortestPass = 100

// decodePass reads the pass at the start of what follows a prefix.
func decodePass(encoded string) (Pass, error) {
	if len(encoded) >= shortestPass && (encoded == strings.ToUpper(encoded) || encoded == strings.ToLower(encoded)) {
		return Pass{}, fmt.Errorf("%w: the case of the pass's letters has been changed; copy it as it was printed", ErrInvalid)
	}
	if len(encoded)%4 == 1 { // no base64 ends so
		encoded = encoded[:len(encoded)-1]
	}
	raw, err := base64.RawURLEncoding.DecodeString(encoded)
	r := wire.NewReader(raw)
	list, token := r.Sized(), Token(r.Sized())
	if err != nil || r.Err() != nil {
		return Pass{}, fmt.Errorf("%w: the pass is damaged or cut short; copy all of it", ErrInvalid)
	}
	var p Pass
	if p.List, err = ParseList(list); err == nil && len(token) > 0 {
		p.Token = token
		_, err = token.Open(p.List.Fleet)
	}
	if err != nil {
		return Pass{}, err
	}
	return p, nil
}
