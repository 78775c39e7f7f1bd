package nodetest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// PushService is a mock of a browser's push service, on loopback. It checks each request by RFC 8030 and RFC 8292, without the
// keeper's code or its library, and holds pushes as for a device that is offline.
type PushService struct {
	URL string
	// vapidKey is the public key to which all its subscriptions are restricted.
	vapidKey string

	mu       sync.Mutex
	requests int
	tokens   map[string]bool
	waiting  map[string][]waitingPush // by path
}

type waitingPush struct {
	topic string
	body  []byte
}

// StartPushService starts one that runs until the test ends.
func StartPushService(t testing.TB, vapidKey string) *PushService {
	s := &PushService{vapidKey: vapidKey, tokens: map[string]bool{}, waiting: map[string][]waitingPush{}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { w.WriteHeader(s.receive(r)) }))
	t.Cleanup(server.Close)
	s.URL = server.URL
	return s
}

var (
	vapidHeader = regexp.MustCompile(`^vapid t=([\w-]+\.[\w-]+)\.([\w-]+), ?k=([\w-]+)$`)
	validTopic  = regexp.MustCompile(`^[\w-]{0,32}$`)
	validTTL    = regexp.MustCompile(`^[0-9]+$`)
)

func (s *PushService) receive(r *http.Request) (status int) {
	body, err := io.ReadAll(r.Body)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests++
	parts, topic := vapidHeader.FindStringSubmatch(r.Header.Get("Authorization")), r.Header.Get("Topic")
	switch {
	case parts == nil:
		return http.StatusUnauthorized
	case parts[3] != s.vapidKey || !s.signed(parts[1], parts[2]) || !claimsHold(parts[1], "http://"+r.Host):
		return http.StatusForbidden
	case len(body) > 4096:
		return http.StatusRequestEntityTooLarge
	case err != nil || r.Method != http.MethodPost || r.Header.Get("Content-Encoding") != "aes128gcm" || !validTTL.MatchString(r.Header.Get("TTL")),
		!validTopic.MatchString(topic) || !slices.Contains([]string{"", "very-low", "low", "normal", "high"}, r.Header.Get("Urgency")):
		return http.StatusBadRequest
	}
	others := slices.DeleteFunc(s.waiting[r.URL.Path], func(p waitingPush) bool { return topic != "" && p.topic == topic })
	s.tokens[parts[2]], s.waiting[r.URL.Path] = true, append(others, waitingPush{topic, body})
	return http.StatusCreated
}

func decodeURL(text string) []byte {
	raw, _ := base64.RawURLEncoding.DecodeString(text) // what is damaged fails a later check
	return raw
}

func (s *PushService) signed(text, signature string) bool {
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), decodeURL(s.vapidKey))
	raw, sum := decodeURL(signature), sha256.Sum256([]byte(text))
	return err == nil && len(raw) == 64 && ecdsa.Verify(key, sum[:], new(big.Int).SetBytes(raw[:32]), new(big.Int).SetBytes(raw[32:]))
}

func claimsHold(text, origin string) bool {
	var token struct {
		Alg, Aud, Sub string
		Exp           int64
	}
	for part := range strings.SplitSeq(text, ".") {
		if json.Unmarshal(decodeURL(part), &token) != nil {
			return false
		}
	}
	left := time.Until(time.Unix(token.Exp, 0))
	return token.Alg == "ES256" && token.Aud == origin && left > 0 && left <= 24*time.Hour &&
		(strings.HasPrefix(token.Sub, "mailto:") || strings.HasPrefix(token.Sub, "https://"))
}

// Take returns the bodies that wait for the endpoint with a path, and forgets them.
func (s *PushService) Take(path string) (bodies [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.waiting[path] {
		bodies = append(bodies, p.body)
	}
	delete(s.waiting, path)
	return bodies
}

// Requests counts all that it has had.
func (s *PushService) Requests() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.requests
}

// Tokens counts the different VAPID tokens that it has accepted.
func (s *PushService) Tokens() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.tokens)
}
