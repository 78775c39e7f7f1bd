package sim

import (
	"strconv"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

// key returns the idempotency key for a send. Like opened and conform, it may be called on nil: in a run without chaos
// every send has a key, as the documents advise.
func (c *chaos) key(send plan.Send) string {
	if c != nil && !c.considerate {
		return ""
	}
	return strconv.Itoa(int(send.Seq))
}

func (c *chaos) opened() {
	if c == nil {
		return
	}
	if c.asleep = false; c.considerate {
		c.m.node.SetMetered(c.m.mono(), c.metered)
	}
}

// conform puts a considerate app's running node to sleep while it is offline.
func (c *chaos) conform(now mono.Time) {
	if c == nil || c.m.sleeper != nil || !c.considerate && !c.Goodbyes || c.asleep == (c.m.run.schedule.Under(c.m.index, scenario.Offline, now) || c.sleepsOn(now)) {
		return
	}
	if c.asleep = !c.asleep; c.asleep {
		c.m.node.Sleep(c.m.mono())
	} else {
		c.m.node.Wake(c.m.mono())
	}
}

// forewarn comes just before a hit.
func (c *chaos) forewarn(kind scenario.Kind) {
	m := c.m
	switch {
	case m.node == nil || m.frozen:
	case kind == scenario.Readdress:
		m.at(m.clock+1, func(mono.Time) { c.networkChanged() })
	case kind == scenario.Kill && m.commit == nil:
		_ = m.node.Close(m.mono()) // whatever it says, the process ends
		m.stop()
	}
}

func (c *chaos) networkChanged() {
	if m := c.m; m.node != nil && !m.frozen {
		m.node.NetworkChanged(m.mono())
		m.settle()
	}
}
