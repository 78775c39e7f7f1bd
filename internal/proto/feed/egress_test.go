package feed

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/store"
)

func TestTheFleetOfKestrelAdmitsAllOfItsLargestChannelWhileThatIsQuiet(t *testing.T) {
	const members, servers, budget = 20_000, 47, 0.85 * 440e6 / 8
	s := Server{metering: metering{egress: &Egress{Rate: budget}, followers: members / servers * 5 / 4}} // a quarter over its share
	if s.guide.Crowd = true; !s.affords(0, admitBelow) {
		t.Errorf("%d followers reserve %.0f of %.0f bytes a second", s.followers, s.Reserve(), budget)
	}
}

// bundled is a log whose bundles have 20 KB each.
type bundled struct{ *followed }

func (b bundled) BytesFrom(from store.Cursor) int64 { return int64(b.records-from) * 20_000 }

// runStream has the log of a keeper with that budget grow by 200 KB a second for a while, and returns its server. All its streams follow.
func runStream(budget float64, d time.Duration) *Server {
	f := newFollowed()
	s := f.server
	s.log, s.guide.Bytes, s.followers = bundled{f}, []byte{1}, len(s.streams)
	s.Share(&Egress{Rate: budget})
	for _, st := range s.streams {
		st.counted, st.admitted = true, true
	}
	for ms := time.Duration(0); ms < d/time.Millisecond; ms += 100 {
		f.records++
		f.tick(at(1000 + ms))
	}
	return s
}

func TestFollowersOfLongBundlesAreKeptForAsLongAsTheyFit(t *testing.T) {
	s := runStream(manyStreams*1.8*200_000, 10*time.Second) // such a bundle takes 1.6 times its size
	if s.followers < manyStreams || s.leavers > 0 {
		t.Errorf("%d of %d followers are left, and %d of those are leaving", s.followers, manyStreams, s.leavers)
	}
}

func TestFollowersThatABurstLeavesNoRoomForAreToldSoonAndFedMeanwhile(t *testing.T) {
	const budget = manyStreams * 200_000
	s := runStream(budget, 2*time.Second)
	if s.leavers == 0 || slices.ContainsFunc(s.streams, func(st *stream) bool { return st.turnedAway }) {
		t.Errorf("after 2 s, %d followers are in their grace, and %d of %d are left", s.leavers, s.followers, manyStreams)
	}
	if s = runStream(budget, 10*time.Second); s.following > budget || s.following < admitBelow*budget {
		t.Errorf("after 10 s, the followers take %.2f of the budget", s.following/budget)
	}
}
