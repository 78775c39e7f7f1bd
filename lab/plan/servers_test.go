package plan

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/scenario"
)

func planWith(t *testing.T, keys string) *Plan {
	t.Helper()
	s, err := scenario.Parse([]byte(`duration = "20s"
		participants = 40
		faults = [
			{kind = "join", at = "1s", count = 20}, {kind = "kill", at = "2s", share = 0.5},
			{kind = "kill", at = "15s", count = 2, who = "top-uploaders"},
		]
		[[channels]]
		members = 40
		rate = 20
		` + keys))
	if err != nil {
		t.Fatal(err)
	}
	return New(s)
}

func TestServersAndShortMemoriesLeavePeopleAndTrafficAsTheyWere(t *testing.T) {
	plain, p := planWith(t, ""), planWith(t, "servers = 2\nretain_share = 0.25\nretain_bytes = 1000\nfrom_now_share = 0.5")
	before, after := plain.NewSchedule(), p.NewSchedule()
	if !reflect.DeepEqual(before.Hits, after.Hits) || !slices.Equal(p.Channels[0].Members, append(plain.Channels[0].Members, 40, 41)) {
		t.Errorf("the hits or the members differ: %v", p.Channels[0].Members)
	}
	retaining, fromNow := 0, 0
	for phone := range p.Phones {
		bytes, _ := p.Retain(0, phone)
		skips := p.FromNow(0, phone, after.History)
		if p.Server(phone) {
			if bytes > 0 || !after.Spared(phone) || len(after.Slots(phone)) > 0 || p.Link(phone).Delay != ServerDelay {
				t.Errorf("server %d trims, is hit, writes or has a phone's link", phone)
			}
		} else if p.Link(phone) != plain.Link(phone) || !slices.Equal(before.Slots(phone), after.Slots(phone)) || skips && !after.Joiner(phone) {
			t.Errorf("phone %d has another link or other messages, or skips history without joining", phone)
		}
		if retaining += int(bytes / 1000); skips {
			fromNow++
		}
	}
	if retaining != 10 || fromNow < 4 || fromNow > 16 {
		t.Errorf("%d members trim, and %d of 20 joiners skip the history", retaining, fromNow)
	}
}

func TestTopUploadersAreTheCarrierAndThenThoseThatSentMost(t *testing.T) {
	s := planWith(t, "servers = 2").NewSchedule()
	loads := map[int]Load{3: {Uploaded: 1, Carried: 9}, 4: {Uploaded: 2, Carried: 8}, 41: {Uploaded: 100}}
	if got := s.TopUploaders(func(phone int) Load { return loads[phone] }); !slices.Equal(got, []int{3, 41}) {
		t.Errorf("got %v, want the carrier and the busy server", got)
	}
}

func TestOverlappingPausesStopAClockOnce(t *testing.T) {
	h := NewHistory(1, []Hit{
		{Kind: scenario.Pause, At: 10, End: 30, ClockStops: true},
		{Kind: scenario.Pause, At: 20, End: 40, ClockStops: true},
		{Kind: scenario.Pause, At: 50, End: 60},
	})
	for now, want := range map[mono.Time]time.Duration{5: 0, 25: 15, 70: 30} {
		if got := h.Stood(0, 0, now); got != want {
			t.Errorf("by %d it stood for %d, want %d", now, got, want)
		}
	}
}
