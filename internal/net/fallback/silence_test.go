package fallback

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

func TestAKeeperThatIsBusyExplainsAnySilenceForAWhile(t *testing.T) {
	hello, busy := append([]byte{0x21}, make([]byte, 200)...), append([]byte{0x2c}, make([]byte, 18)...)
	var s silence
	s.sent(1, hello)
	s.heard(busy)
	for at := time.Second; at < 2*busyProof; at += time.Second {
		if s.sent(mono.Time(at), hello); s.doubted() != (at > busyProof) {
			t.Fatalf("after %v, the way is in doubt: %v", at, s.doubted())
		}
	}
}
