package plan

import (
	"math/rand/v2"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/scenario"
)

const (
	// SleepLag is how long after an app has put its node to sleep packets still pass.
	SleepLag = 100 * time.Millisecond
	// LastWakeWithin is how soon after the sending period the sleepers wake for good.
	LastWakeWithin = 30 * time.Second
	// firstSleepLead is how long before that period they first fall asleep.
	firstSleepLead = time.Second
	// While a run settles, brief sleepers look within beatSpread of about every other settleBeat, so that any two often meet.
	settleBeat, beatSpread = 12 * time.Second, 500 * time.Millisecond
)

// Turn is something that a sleeper does of its own accord.
type Turn uint8

const (
	// Look wakes the phone, if it sleeps, and syncs all its channels.
	Look Turn = iota
	// Sleep puts it to sleep. SleepCold also ends its process.
	Sleep
	SleepCold
	// Rise wakes it for good.
	Rise
)

// Sleeper decides when one phone sleeps and looks. Its driver tells it what else wakes or stops the phone.
type Sleeper struct {
	spec scenario.Sleep
	end  mono.Time
	// The looks have a stream of their own, so that they do not depend on the sends.
	looks, spans, pushes *rand.Rand

	asleep                      bool
	lookAt, sleepAt, lastWakeAt mono.Time
}

// drawSleepers gives the sleepers their exact share of the phones.
func (p *Plan) drawSleepers() {
	if s := p.Scenario; s.Sleep.Share > 0 {
		p.sleeps = make([]bool, s.Participants)
		for _, phone := range p.rand(forSleepers, 0).Perm(s.Participants)[:shareOf(s.Sleep.Share, s.Participants)] {
			p.sleeps[phone] = true
		}
	}
}

// Sleeps reports whether a node is a sleeper.
func (p *Plan) Sleeps(node int) bool { return node < len(p.sleeps) && p.sleeps[node] }

// NewSleeper returns a sleeper as it is at the start of the run: awake.
func (p *Plan) NewSleeper(phone int) *Sleeper {
	s := p.Scenario
	z := &Sleeper{spec: s.Sleep, end: s.End(), looks: p.rand(forLooks, phone), spans: p.rand(forWakes, phone), lookAt: s.Start()}
	z.pushes = p.rand(forPushes, phone)
	z.sleepAt = max(s.Start().Add(-firstSleepLead), p.StartOf(phone)+1)
	z.lastWakeAt = s.End().Add(between(z.spans, scenario.Range[time.Duration]{High: LastWakeWithin}))
	if z.drawLook(); z.spec.Brief {
		z.lastWakeAt = mono.Never
	}
	return z
}

func (z *Sleeper) drawLook() {
	if gap := z.looks.ExpFloat64() * float64(z.spec.LookEvery); gap < float64(z.end.Sub(z.lookAt)) {
		z.lookAt = z.lookAt.Add(time.Duration(gap))
	} else if z.spec.Brief {
		beats := max(0, z.lookAt.Sub(z.end))/settleBeat + time.Duration(1+z.looks.IntN(3))
		z.lookAt = z.end.Add(beats*settleBeat + time.Duration(z.looks.Int64N(int64(beatSpread))))
	} else {
		z.lookAt = mono.Never
	}
}

// Asleep reports whether the phone is meant to sleep.
func (z *Sleeper) Asleep() bool { return z.asleep }

// Next returns when Turn should be called, or mono.Never once the phone is awake for good.
func (z *Sleeper) Next() mono.Time {
	if z.asleep {
		return min(z.lookAt, z.lastWakeAt)
	}
	return min(z.lookAt, z.sleepAt)
}

// Turn returns what is due.
func (z *Sleeper) Turn(now mono.Time) Turn {
	switch {
	case z.Next() == z.lookAt:
		z.drawLook()
		z.Rouse(now)
		return Look
	case z.asleep:
		z.asleep, z.sleepAt = false, mono.Never
		return Rise
	}
	if z.asleep = true; z.spans.Float64() < z.spec.ColdShare {
		return SleepCold
	}
	return Sleep
}

// Rouse wakes the phone, or keeps it awake, as a send does.
func (z *Sleeper) Rouse(now mono.Time) {
	if z.spec.Brief && !z.asleep {
		return
	}
	if z.asleep, z.sleepAt = false, now.Add(between(z.spans, z.spec.AwakeFor)); z.sleepAt >= z.end && !z.spec.Brief {
		z.sleepAt = mono.Never
	}
}

// Push draws how long the push service takes with a push to this phone, and whether it then loses it.
func (z *Sleeper) Push() (delay time.Duration, lost bool) {
	return between(z.pushes, z.spec.PushDelay), z.pushes.Float64() < z.spec.PushLoss
}

// Stop follows a fault that ends the phone's process. It comes back asleep.
func (z *Sleeper) Stop() { z.asleep = true }
