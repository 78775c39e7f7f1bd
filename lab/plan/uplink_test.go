package plan_test

import (
	"testing"

	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

func TestKeeperUplinkLimitsOnlyWhatKeepersSend(t *testing.T) {
	s, err := scenario.Parse([]byte(`duration = "1s"
		participants = 30
		keepers = 3
		keeper_uplink_mbit = 100
		channels = [{members = 30, rate = 1, servers = 1}]`))
	if err != nil {
		t.Fatal(err)
	}
	p := plan.New(s.Scale(0.1))
	if keeper := p.Link(p.Phones); keeper.Uplink != 100e6 || keeper.Downlink != 1e9 {
		t.Errorf("a keeper's link is %+v", keeper)
	}
	if server := p.Link(p.Phones - 1); server.Uplink != 1e9 {
		t.Errorf("a server's link is %+v", server)
	}
}
