package feed

import "testing"

func TestTheFleetOfKestrelAdmitsAllOfItsLargestChannelWhileThatIsQuiet(t *testing.T) {
	const members, servers, budget = 20_000, 47, 0.85 * 440e6 / 8
	s := Server{metering: metering{egress: &Egress{Rate: budget}, followers: members / servers * 5 / 4}} // a quarter over its share
	if s.guide.Crowd = true; !s.affords(0, admitBelow) {
		t.Errorf("%d followers reserve %.0f of %.0f bytes a second", s.followers, s.Reserve(), budget)
	}
}
