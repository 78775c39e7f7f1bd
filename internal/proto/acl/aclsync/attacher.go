package aclsync

import (
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// Owner returns the key that the records lead to.
func (e *Exchange) Owner() wire.Key { return e.OwnerKey }

// CheckAttacher returns why a key may not attach a fleet or a pass. Members and keepers both go by it.
func (e *Exchange) CheckAttacher(key wire.Key) error {
	_, err := e.State.Signer(key)
	if err != nil && e.State.Bars(key) {
		return fleet.Barred
	}
	return err
}
