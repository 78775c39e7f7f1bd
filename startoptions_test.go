package skein_test

import (
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestANodeOpensMeteredOrAsleepOrBoth(t *testing.T) {
	t.Parallel()
	m := Found(t)
	m.Stop()
	for _, o := range []skein.Options{{Metered: true}, {Asleep: true}, {Metered: true, Asleep: true}} {
		node := Open(t, m.Dir, o)
		if s := node.Status(); s.Metered != o.Metered || s.Asleep != o.Asleep || len(node.Channels()) != 1 {
			t.Errorf("%+v gives %+v", o, s)
		}
		Check(node.Close())
	}
}
