package page

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
)

// Any program may take a stopped node's port, so a client first has the listener answer a challenge, and then
// sends only a pass. files/access.js is the same client in the browser. With HMAC-SHA256, in hex:
//
//	key   = HMAC(token, "key " + the listener's address)   so that a challenge cannot be relayed to another port
//	proof = HMAC(key, "proof " + run + " " + nonce)        run is drawn when the node starts, nonce by the client
//	pass  = HMAC(key, "pass " + run)                       worthless once that run has ended
type key string

// maxHello bounds what is read from a listener that has not proved itself, in bytes.
const maxHello = 1 << 10

// ErrNotTheNode means that the program that listens does not know the token.
var ErrNotTheNode = errors.New("another program has its port, or an older version of Skein")

type hello struct {
	Run   string `json:"run"`
	Proof string `json:"proof"`
}

func keyFor(token, addr string) key          { return key(sign(token, "key "+addr)) }
func (k key) proof(run, nonce string) string { return sign(string(k), "proof "+run+" "+nonce) }
func (k key) pass(run string) string         { return sign(string(k), "pass "+run) }

func sign(secret, text string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(text))
	return hex.EncodeToString(mac.Sum(nil))
}

// Pass has the listener at url prove that it knows token, and returns the pass of its run.
func Pass(ctx context.Context, url, token string) (string, error) {
	nonce := rand.Text()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/page/hello?nonce="+nonce, nil)
	if err != nil {
		return "", err
	}
	response, err := http.DefaultTransport.RoundTrip(request) // follows no redirect
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	var h hello
	k := keyFor(token, strings.TrimPrefix(url, "http://"))
	if json.NewDecoder(io.LimitReader(response.Body, maxHello)).Decode(&h) != nil || !hmac.Equal([]byte(h.Proof), []byte(k.proof(h.Run, nonce))) {
		return "", ErrNotTheNode
	}
	return k.pass(h.Run), nil
}
