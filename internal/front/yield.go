package front

import (
	"runtime"
	"time"
)

// A goroutine with work runs for at least so many times as long as its last yield took. Only one can run the engine, so each moment
// in which that one waits for a core is lost to the whole keeper. If handshakes got less, their line would grow
// near the keeper's capacity, and the fronts would spend the time on refusing hellos.
const frontTurn, handshakeTurn, engineTurn = 1.0 / 8, 4.0, 4.0

// yielder lets other goroutines run between the steps of one that always has work. The Go runtime would do so only every 10 ms.
//
// A yield lasts until every goroutine that can run has had its turn. In a process with hundreds of busy goroutines that takes
// 100 ms or more, and one step for each yield would then be all that the keeper does. So a long yield earns several steps.
type yielder struct {
	turn   float64
	nextAt time.Time
}

func (y *yielder) yield() {
	began := time.Now()
	if began.Before(y.nextAt) {
		return
	}
	runtime.Gosched()
	resumed := time.Now()
	y.nextAt = resumed.Add(time.Duration(y.turn * float64(resumed.Sub(began))))
}
