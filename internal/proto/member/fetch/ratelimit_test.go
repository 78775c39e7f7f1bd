package fetch_test

import (
	"slices"
	"testing"
	"time"
)

// catchUpAmong returns how long some bundles take from 16 neighbours, some of which have just shown that they trail.
func catchUpAmong(t *testing.T, trailing int, crowded bool, count, size int) (*member, time.Duration) {
	t.Helper()
	bundles := chain(count, size)
	m := newMember(t, 1, slices.Repeat([]*bundleStore{bundleStoreOf(bundles...)}, 16)...)
	m.Crowded = func() bool { return crowded }
	m.run(time.Minute)
	for _, p := range m.peers[:trailing] {
		m.Claimed(m.now, p, 0, nil)
	}
	m.catchUp(bundles)
	return m, m.until(time.Minute, bundles...)
}

func TestOnlyACrowdInAStreamRateLimitsItsCatchUp(t *testing.T) {
	for _, c := range []struct {
		trailing             int
		crowded, rateLimited bool
	}{{8, true, true}, {0, true, false}, {8, false, false}} {
		if _, took := catchUpAmong(t, c.trailing, c.crowded, 130, 5400); (took > 2*time.Second) != c.rateLimited || took > 4*time.Second {
			t.Errorf("%+v: it takes %v", c, took)
		}
	}
}

func TestARateLimitCountsBytesAndNotBundles(t *testing.T) {
	if _, took := catchUpAmong(t, 8, true, 1000, 10); took > 2*time.Second {
		t.Errorf("a thousand short messages take %v", took)
	}
}

func TestACrowdAsksItsOwnMembersFirst(t *testing.T) {
	m, _ := catchUpAmong(t, 8, true, 60, 5400)
	var pieces [2]int
	for i, n := range m.neighbours {
		pieces[i/8] += n.pieces
	}
	m.expect(pieces[0] > 4*pieces[1], "those that trail send %d pieces, and the others %d", pieces[0], pieces[1])
}
