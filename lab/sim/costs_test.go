package sim

import (
	"math"
	"testing"

	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

func TestAPhonesWorkDoesNotFollowTheSizeOfTheNetwork(t *testing.T) {
	t.Parallel()
	small, err := scenario.Parse([]byte(`
		warmup = "10s"
		duration = "10s"
		participants = 100
		[[channels]]
		count = 10
		members = [10, 10]
		rate = [3.0, 3.0]
		reply_share = 0.0
		`))
	if err != nil {
		t.Fatal(err)
	}
	var figures [2]map[string]report.Figure
	for i, s := range []*scenario.Scenario{small, small.Scale(10)} {
		rep, err := Run(budgeted(t), s, Options{Costs: true, MockCiphers: true})
		if err != nil || rep.Broken() {
			t.Fatal(err, rep)
		}
		costs := rep.Extra["costs"].(*Costs)
		figures[i] = map[string]report.Figure{"upload": rep.UploadMbit.Mean, "inputs": costs.InputsPerS, "checks": costs.ChecksPerS}
	}
	for name, before := range figures[0] {
		if after := figures[1][name]; before <= 0 || math.Abs(float64(after/before)-1) > 0.25 {
			t.Errorf("%s: %v with 100 phones, %v with 1,000", name, before, after)
		}
	}
}
