package link

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/flynn/noise"
)

func TestAWelcomeWithAWeakKeyDoesNotSpoilASessionsHandshake(t *testing.T) {
	exchange, entropy := Secure{}.Static(), rand.NewChaCha8([32]byte{})
	config := noise.Config{CipherSuite: noise.NewCipherSuite(exchange, noise.CipherChaChaPoly, noise.HashSHA256), Pattern: noise.HandshakeIK, Random: entropy}
	config.StaticKeypair = must(exchange.GenerateKeypair(entropy))
	server := must(noise.NewHandshakeState(config))
	config.Initiator, config.PeerStatic, config.StaticKeypair = true, config.StaticKeypair.Public, must(exchange.GenerateKeypair(entropy))
	caller := must(noise.NewHandshakeState(config))
	step := func(message []byte, _, _ *noise.CipherState, err error) ([]byte, error) { return message, err }
	must(step(server.ReadMessage(nil, must(step(caller.WriteMessage(nil, nil))))))
	welcome := must(step(server.WriteMessage(nil, nil)))
	if _, err := step(caller.ReadMessage(nil, slices.Concat(make([]byte, 32), welcome[32:]))); err == nil {
		t.Fatal("the forgery is taken")
	}
	if _, err := step(caller.ReadMessage(nil, welcome)); err != nil {
		t.Error(err)
	}
}
