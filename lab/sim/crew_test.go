package sim

import (
	"testing"

	"kestrel.example/skein/lab/scenario"
)

func TestFaultAimedAtTheCrewHitsTheCarrierAndItsStandbys(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`warmup = "5s"
		duration = "9s"
		participants = 30
		channels = [{ members = 30, rate = 100.0 }]
		faults = [{ kind = "kill", at = "8s", who = "crew", count = 3 }]`))
	if err != nil {
		t.Fatal(err)
	}
	r, err := newRun(s, Options{Workers: 1, MockCiphers: true})
	if err != nil {
		t.Fatal(err)
	}
	at, _ := r.schedule.Pending()
	advance(t, r, at)
	crew := map[int]bool{}
	for _, m := range r.members {
		crew[m.index] = m.seats[0].channel.InCrew()
	}
	advance(t, r, at+1)
	for _, hit := range r.schedule.Hits {
		if !crew[hit.Node] {
			t.Errorf("phone %d is hit, and is not in the crew", hit.Node)
		}
	}
	if len(r.schedule.Hits) != 3 {
		t.Errorf("%d phones are hit", len(r.schedule.Hits))
	}
}
