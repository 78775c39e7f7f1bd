package front

import "testing"

func TestFrontsWithBacklogsDivideWhatTheOthersLeave(t *testing.T) {
	for _, c := range []struct {
		rates []float64
		want  float64 // of the first
	}{
		{[]float64{0, 0, 0, 0}, 25},
		{[]float64{25, 0, 0, 0}, 100},
		{[]float64{25, 10, 90, 0}, 45},
		{[]float64{10, 100, 0, 0}, 25},
		{[]float64{100, 25, 25, 25}, 25},
	} {
		if got := shareOf(100, c.rates[0], c.rates); got != c.want {
			t.Errorf("at the rates %v the first gets %v, not %v", c.rates, got, c.want)
		}
	}
}
