package mirror

import (
	"testing"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed"
)

func TestQuietChannelsLeaveTheirMemoryToTheBusyOnes(t *testing.T) {
	const mb, quiet = 1 << 20, 100 << 10
	for _, c := range []struct {
		busy        int
		bytes, want int64
	}{
		{1, 23 * mb, windowBytes},
		{1, 200 * mb, windowBytes},
		{8, 100 * mb, (allWindowsBytes - (maxMirrors-8)*quiet) / 8},
		{maxMirrors, 20 * mb, allWindowsBytes / maxMirrors},
	} {
		s := New(Config{})
		for i := range maxMirrors {
			size := int64(quiet)
			if i < c.busy {
				size = c.bytes
			}
			s.mirrors = append(s.mirrors, &mirror{window: &window{records: []record{{}, {offset: size}}}})
		}
		if limit := s.windowLimit(); limit != c.want {
			t.Errorf("beside %d windows of %d bytes the limit is %d, want %d", c.busy, c.bytes, limit, c.want)
		}
	}
}

func TestAKeeperThatMirrorsManyQuietChannelsStillTakesAFewHeavyOnes(t *testing.T) {
	seat, self := wire.Key{1}, wire.Key{4}
	list := fleet.Found([]fleet.Keeper{{Key: seat}, {Key: wire.Key{2}}, {Key: wire.Key{3}}})
	list.Keepers = append(list.Keepers, fleet.Keeper{Key: self})
	s := New(Config{Self: self, Egress: &feed.Egress{Rate: 1e6}, List: func() *fleet.List { return list }})
	for round, want := range []int{maxMirrors, maxMirrors + heavyMirrors} {
		for i := range 2 * maxMirrors {
			r := wire.NewReader(invitation{wire.Secret{byte(round), byte(i)}, round == 1}.append()[2:])
			s.accept(0, seat, readInvitation(&r))
		}
		if len(s.mirrors) != want {
			t.Errorf("after round %d it mirrors %d channels, want %d", round, len(s.mirrors), want)
		}
	}
}
