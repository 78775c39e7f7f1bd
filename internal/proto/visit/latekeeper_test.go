package visit

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

func TestALateKeeperGivesBacklogsTheLessTheLaterItIs(t *testing.T) {
	for waited, want := range map[time.Duration]float64{100 * time.Millisecond: 1.0 / 8, time.Second: 1.0 / 400} {
		keeper := new(node)
		desk, sent := &Desk{keeper: reception{keeper}}, 0.0
		for now := mono.Time(1); now < mono.Time(time.Minute); now = now.Add(time.Millisecond) {
			if keeper.allowance.Waited(now, waited); !desk.busy(now, false) {
				desk.spend(now, pageBytes)
				sent += pageBytes
			}
		}
		if share := sent / time.Minute.Seconds() / keeperLimit.Rate; share < want*0.9 || share > want*1.3 {
			t.Errorf("while packets wait for %v, it sends %.4f of its allowance", waited, share)
		}
	}
}
