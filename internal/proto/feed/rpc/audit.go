package rpc

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// audit asks whether the keepers still have a message that they have given receipts for.
type audit struct {
	id    wire.ID
	until mono.Time
	lacks [fleet.Seats]bool
}

// Audit returns the quorum call for that. It ends with fleet.Broken if two of them lack the message, and succeeds if they are slow to say.
func Audit(now mono.Time, config Config, list *fleet.List, id wire.ID) *QuorumCall {
	return newQuorumCall(now, config, list, &audit{id: id, until: now.Add(patience)})
}

// VerifyKept is Audit for a caller that needs proof. It succeeds only once two keepers have the message.
func VerifyKept(now mono.Time, config Config, list *fleet.List, id wire.ID) *QuorumCall {
	return newQuorumCall(now, config, list, &audit{id: id, until: mono.Never})
}

func (a *audit) request(int) (kind, []byte) {
	return kindDeposit, slip{id: a.id, explicit: true}.append(nil)
}

func (a *audit) read(_ mono.Time, seat int, answer *wire.Reader) progress {
	a.lacks[seat] = !readReceipt(answer, nil).given()
	return handedOver
}

func (a *audit) outcome(now mono.Time, e *QuorumCall, _ bool, _ fleet.Refusal) (bool, fleet.Refusal) {
	var have, lack int
	for seat, answered := range e.accepted {
		if answered && a.lacks[seat] {
			lack++
		} else if answered {
			have++
		}
	}
	if e.tickBy(a.until); lack >= fleet.Quorum {
		return false, fleet.Broken
	}
	return have >= fleet.Quorum || now >= a.until, 0
}
