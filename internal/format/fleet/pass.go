package fleet

import (
	"encoding/base64"
	"fmt"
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

// ParsePass decodes the text of a pass, in which it ignores white space, and checks the signatures.
func ParsePass(text string) (Pass, error) {
	encoded, found := strings.CutPrefix(strings.Join(strings.Fields(text), ""), passPrefix)
	if !found {
		return Pass{}, fmt.Errorf("%w: a fleet's pass starts with %q", ErrInvalid, passPrefix)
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
