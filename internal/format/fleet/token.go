package fleet

import (
	"crypto/ed25519"
	"fmt"
	"regexp"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// MaxToken is the longest token, with room for later fields.
	MaxToken = 256

	tokenPurpose = "skein/5 fleet token " //nolint:gosec // a label, not a credential
)

var accountName = regexp.MustCompile(`^[A-Za-z0-9._-]{1,32}$`)

// Token is an Admission that the operator has signed. Whoever has it may give the fleet channels to keep.
//
//	length, account | expiry in Unix seconds | channels | bytes | signature[64]
type Token []byte

// Admission is the right to store. A zero limit is none.
type Admission struct {
	// Account names those who share the limits.
	Account string
	// Expires is when it stops admitting new channels. Those that it has admitted stay.
	Expires time.Time
	// Channels and Bytes bound what the account has on any one keeper.
	Channels, Bytes int64
}

// Sign returns the token for a.
func (a Admission) Sign(operator ed25519.PrivateKey) (Token, error) {
	var expires int64
	if !a.Expires.IsZero() {
		expires = a.Expires.Unix()
	}
	if min(expires, a.Channels, a.Bytes) < 0 {
		return nil, errNegative
	}
	if err := checkAccount(a.Account); err != nil {
		return nil, err
	}
	body := appendNumbers(appendSized(nil, []byte(a.Account)), uint64(expires), uint64(a.Channels), uint64(a.Bytes))
	return sign(operator, tokenPurpose, body), nil
}

// Open returns what the token admits, if that fleet has signed it.
func (t Token) Open(fleet wire.Key) (Admission, error) {
	r := wire.NewReader(unsigned(t))
	a := Admission{Account: string(r.Sized())}
	if expires := readAmount(&r); expires != 0 {
		a.Expires = time.Unix(expires, 0)
	}
	a.Channels, a.Bytes = readAmount(&r), readAmount(&r)
	if r.Err() != nil || len(t) > MaxToken || !signedBy(fleet, tokenPurpose, t) {
		return Admission{}, fmt.Errorf("%w: %w", ErrInvalid, BadToken)
	}
	return a, nil
}

func checkAccount(name string) error {
	if !accountName.MatchString(name) {
		return fmt.Errorf("%w: an account's name is 1 to 32 letters, digits, dots, hyphens or underscores, not %.40q", ErrInvalid, name)
	}
	return nil
}
