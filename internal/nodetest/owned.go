package nodetest

import (
	"crypto/ed25519"
	"testing"
)

// OwnerKey is the key of the owner of each channel that FoundOwned makes.
var OwnerKey = ed25519.NewKeyFromSeed([]byte("the seed of a test channel owner"))

// FoundOwned starts the moderator of a new owned channel.
func FoundOwned(t testing.TB) *Member {
	m := Found(t)
	Check(m.Node.Discard(m.ID()))
	m.Channel = Must(m.Node.CreateOwned("", "owned", OwnerKey, nil))
	return m
}
