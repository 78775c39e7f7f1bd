package view

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"strings"

	"kestrel.example/skein"
)

// ParseOwnerKey reads an owner's private key: its Ed25519 seed in hex.
func ParseOwnerKey(text string) (ed25519.PrivateKey, error) {
	seed, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("%w: an owner's key is %d hex digits", ErrBadRequest, 2*ed25519.SeedSize)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// Create makes a channel, which is owned unless ownerKey is nil.
func Create(node *skein.Node, key, name string, ownerKey *string, introducers []string, options ...skein.JoinOption) (*skein.Channel, error) {
	if ownerKey == nil {
		return node.CreateWith(key, name, introducers, options...)
	}
	owner, err := ParseOwnerKey(*ownerKey)
	if err != nil {
		return nil, err
	}
	return node.CreateOwned(key, name, owner, introducers, options...)
}

// Admin acts with an owner's key, or if that is empty as the node.
func Admin(c *skein.Channel, ownerKey string) (skein.Admin, error) {
	if ownerKey == "" {
		return c.Admin(), nil
	}
	key, err := ParseOwnerKey(ownerKey)
	return c.AsOwner(key), err
}

// liveInvite is [skein.Channel.Invite]. If that has been revoked, a moderator makes a new one for writers.
// Either way it asks nobody, so it works offline.
func liveInvite(c *skein.Channel) (skein.Invite, error) {
	switch inv, status := c.Invite(), c.Status(); {
	case inv.Owner() == status.Owner:
		return inv, nil
	case status.Role < skein.Moderator:
		return inv, fmt.Errorf("%w: the invite that this node joined by has been revoked; ask a moderator for another", skein.ErrForbidden)
	}
	return c.Admin().InviteOffline(context.Background(), skein.Writer)
}
