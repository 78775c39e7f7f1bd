package sim

import (
	"strings"
	"testing"
	"time"
)

// stop has a phone's process do nothing from now on, with no fault that the judge knows of. Its status stays as it is.
func stop(m *member) {
	m.program = nil
	m.reschedule()
}

func TestAPhoneThatSaysSyncedAndGetsNothingFailsTheRun(t *testing.T) {
	t.Parallel()
	r := followers(t)
	if err := r.runFor(t, 30*time.Second); err != nil || !r.members[0].seats[0].channel.Status().Synced {
		t.Fatalf("the phone is not synced, or: %v", err)
	}
	stop(r.members[0])
	stoppedAt := r.now
	if err := r.runFor(t, time.Minute); err == nil || !strings.Contains(err.Error(), "phone 0 has said Synced") || r.now.Sub(stoppedAt) < syncedWithin {
		t.Errorf("after %v: %v", r.now.Sub(stoppedAt), err)
	}
}

func TestAPhoneThatIsServedAndGetsNothingFailsTheRun(t *testing.T) {
	t.Parallel()
	r := followers(t)
	if err := r.runFor(t, 30*time.Second); err != nil {
		t.Fatal(err)
	}
	m := r.members[0]
	m.node.Sleep(m.mono())
	m.node.Wake(m.mono()) // it is now awake, and not yet synced
	stop(m)
	stoppedAt := r.now
	if err := r.runFor(t, 2*time.Minute); err == nil || !strings.Contains(err.Error(), "phone 0 has got nothing") || r.now.Sub(stoppedAt) < stuckAfter {
		t.Errorf("after %v: %v", r.now.Sub(stoppedAt), err)
	}
}
