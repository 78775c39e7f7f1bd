package membership

import "kestrel.example/skein/internal/net/link"

// MayLackFleet reports whether id is a member's that is not known to have the fleet. It is false for 0.
func (k *Tracker) MayLackFleet(id link.MemberID) bool {
	e := k.find(id)
	return id != 0 && (e == nil || !e.HasFleet && e.Seat == 0)
}
