package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

func TestAKeeperIsLimitedByItsEngineAndByItsCores(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, c := range map[string]struct{ engine, beside, want time.Duration }{
		"the engine does one thing at a time":  {ms, 0, 100 * ms},
		"other work is shared among the cores": {0, 4 * ms, 100 * ms},
		"the spare cores run beside it":        {ms, 2 * ms, 100 * ms},
		"the engine takes one of the cores":    {ms, 7 * ms, 200 * ms},
	} {
		cpu := keeperCPU{host: new(host)}
		for range 100 { // all have arrived at time 0
			cpu.onAnyCore(0, c.beside)
			cpu.onEngine(c.engine)
		}
		if took := cpu.host.clock.Sub(mono.Time(0)); took < c.want || took > c.want+ms {
			t.Errorf("%s: the work took %v, want %v", name, took, c.want)
		}
	}
}
