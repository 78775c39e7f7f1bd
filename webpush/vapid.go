package webpush

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const (
	// A token is used for tokenUse, since services may limit how often it changes. It is valid for tokenLife. RFC 8292 allows
	// 24 hours, and half of that leaves room for a clock that is wrong either way.
	tokenUse, tokenLife = 2 * time.Hour, 12 * time.Hour
	// maxTokens bounds the tokens in memory, since members choose the hosts under a wildcard.
	maxTokens = 1024
)

// VAPID identifies a fleet to push services. A device subscribes with its public key, and the service then takes only pushes that the
// private key has signed for. So all keepers of a fleet need the same one.
type VAPID struct {
	key     *ecdsa.PrivateKey
	public  string
	contact string

	mu     sync.Mutex
	tokens map[string]token // by origin
}

type token struct {
	header string
	madeAt time.Time
}

// NewVAPIDKey returns a random private key and its public key, in URL-safe base64.
func NewVAPIDKey() (private, public string, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", "", err
	}
	raw, err := key.Bytes()
	if err != nil {
		return "", "", err
	}
	private = base64.RawURLEncoding.EncodeToString(raw)
	public, err = VAPIDPublicKey(private)
	return private, public, err
}

// VAPIDPublicKey returns what an app passes as applicationServerKey when it subscribes.
func VAPIDPublicKey(private string) (string, error) {
	_, public, err := parseVAPIDKey(private)
	return public, err
}

func parseVAPIDKey(private string) (key *ecdsa.PrivateKey, public string, err error) {
	raw, err := base64.RawURLEncoding.DecodeString(strings.TrimRight(strings.TrimSpace(private), "="))
	if err == nil {
		key, err = ecdsa.ParseRawPrivateKey(elliptic.P256(), raw)
	}
	if err != nil {
		return nil, "", errors.New("the VAPID key is not a private P-256 key of 32 bytes in URL-safe base64")
	}
	point, err := key.PublicKey.Bytes()
	return key, base64.RawURLEncoding.EncodeToString(point), err
}

// NewVAPID returns the identity with a private key. Contact is a mailto: or https: URL at which a service can reach the operator.
func NewVAPID(private, contact string) (*VAPID, error) {
	key, public, err := parseVAPIDKey(private)
	if err != nil {
		return nil, err
	}
	if !isContact(contact) {
		return nil, errors.New("the VAPID contact is no URL like mailto:ops@example.org or https://example.org/")
	}
	return &VAPID{key: key, public: public, contact: contact, tokens: map[string]token{}}, nil
}

func isContact(text string) bool {
	u, err := url.Parse(text)
	return err == nil && (u.Scheme == "mailto" && strings.Contains(u.Opaque, "@") || u.Scheme == "https" && u.Host != "")
}

// header returns the Authorization header for the service at an origin.
func (v *VAPID) header(origin string) (string, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Now().Round(0) // the service goes by the wall clock, which may have been set
	if t, ok := v.tokens[origin]; ok && now.Sub(t.madeAt).Abs() < tokenUse {
		return t.header, nil
	}
	claims := jwt.MapClaims{"aud": origin, "exp": now.Add(tokenLife).Unix(), "sub": v.contact}
	signed, err := jwt.NewWithClaims(jwt.SigningMethodES256, claims).SignedString(v.key)
	if err != nil {
		return "", err
	}
	if len(v.tokens) == maxTokens {
		clear(v.tokens)
	}
	v.tokens[origin] = token{"vapid t=" + signed + ", k=" + v.public, now}
	return v.tokens[origin].header, nil
}
