package history_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
)

func TestANewcomersTimerOutlastsOtherNewcomersGivingUp(t *testing.T) {
	p, a := newPlay(t, at(5), frame.NeverHad)
	a.joining, a.patience = true, time.Hour
	p.decide(a)
	p.same("missing", a.MissingIDs(), at(5))
	p.add(a, frame.Forgot)
	p.run(5*time.Minute, func() bool { return false })
	p.same("given up", a.givenUp(), nil)
}
