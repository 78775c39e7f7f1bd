package front

import (
	"runtime"
	"time"
)

// leastShare is the part of a core that a goroutine with work takes, as a divisor.
const leastShare = 8

// yielder lets other goroutines run between the steps of one that always has work. The Go runtime would do so only every 10 ms.
//
// A yield lasts until every goroutine that can run has had its turn. In a process with hundreds of busy goroutines that takes
// 100 ms or more, and one step for each yield would then be all that the keeper does. So a long yield earns several steps.
type yielder struct{ nextAt time.Time }

func (y *yielder) yield() {
	began := time.Now()
	if began.Before(y.nextAt) {
		return
	}
	runtime.Gosched()
	resumed := time.Now()
	y.nextAt = resumed.Add(resumed.Sub(began) / leastShare)
}
