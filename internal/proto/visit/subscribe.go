package visit

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/push"
)

type subscription struct{ *push.Subscription }

// Subscribe returns the errand for a subscription. It changes the serial if a keeper names another.
func Subscribe(now mono.Time, config Config, list *fleet.List, s *push.Subscription) *Errand {
	return newErrand(now, config, list, subscription{s})
}

func (s subscription) request(int) (kind, []byte) { return kindSubscribe, s.Append(nil) }

func (s subscription) read(_ int, answer *wire.Reader) progress {
	if serial := answer.Uvarint(); serial != 0 {
		s.Serial = serial
		return changed
	}
	return handedOver
}

func (subscription) outcome(now mono.Time, e *Errand, accepted bool, refusal fleet.Refusal) (bool, fleet.Refusal) {
	e.judge(now, &e.guest)
	first := e.voters[0]
	switch {
	case accepted: // but the first seat pushes, and would go on with the old endpoint until it heard from the others
		return e.stuck || first.call == nil || first.refusal != 0 || e.failing(0), 0
	case e.stuck && slices.ContainsFunc(e.voters[:], func(v voter) bool { return v.refusal == fleet.Barred }) && !slices.Contains(e.accepted[:], true):
		return false, fleet.Barred
	case refusal == fleet.Broken: // disks get mended
		return false, 0
	}
	return false, refusal
}
