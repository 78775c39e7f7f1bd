package rpc

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/session"
)

// ignore has a keeper acknowledge one kind of call, and never answer it.
func (n *node) ignore(ignored kind) {
	serve := n.endpoint.Handler
	n.endpoint.Handler = func(now mono.Time, r session.Request) {
		if kindOf(r.Body) != ignored {
			serve(now, r)
		}
	}
}

func (n *node) source() *node { return n.w.keepers[n.w.list.Index(n.client.reader.Source().Key)] }

// firstSource returns the keeper from which a phone would read.
func firstSource(t *testing.T) int {
	w := newWorld(t, 1)
	bob := w.phone()
	give(bob.chain(100, 30_000), w.keepers...)
	bob.look()
	w.run(2*trip, nil)
	return int(bob.source().addr.Port())
}

func TestAReaderLeavesAKeeperThatStopsOrCrawlsInTheMiddleOfABacklog(t *testing.T) {
	for name, fault := range map[string]func(*node){
		"it stops":        func(k *node) { k.endpoint.SetBudget(1) },
		"its budget":      func(k *node) { k.endpoint.SetBudget(25_000) },
		"its line crawls": func(k *node) { k.uplink = 25_000 },
	} {
		w := newWorld(t, 1)
		bob := w.phone()
		give(bob.chain(200, 30_000), w.keepers...)
		bob.downlink = 1_000_000
		ended := bob.look()
		w.run(3*time.Second, nil)
		fault(bob.source())
		w.within(100, name, ended) // the line needs 40 round trips for the rest
	}
}

func TestAReaderLeavesAKeeperThatNeverBeginsItsStream(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	give(bob.chain(3, 100), w.keepers...)
	w.keepers[firstSource(t)].ignore(kindRead)
	w.within(25, "the look", bob.look())
}

func TestAClientTurnsToTheMeshIfNoKeeperBeginsItsStream(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	give(bob.chain(3, 100), w.keepers...)
	for _, k := range w.keepers {
		k.ignore(kindRead)
	}
	bob.look()
	w.within(120, "the finding", bob.client.Stuck)
}

func TestWakesThatAreShorterThanTheDeadlineAvoidASickKeeper(t *testing.T) {
	for name, fault := range map[string]func(*node){
		"it is silent": func(k *node) { k.ignore(kindRead) },
		"it trickles":  func(k *node) { k.uplink = 4000 },
		"it crawls":    func(k *node) { k.uplink = 20_000 },
	} {
		w := newWorld(t, 1)
		bob := w.phone()
		backlog := bob.chain(400, 2000)
		give(backlog, w.keepers...)
		bob.downlink = 400_000
		fault(w.keepers[firstSource(t)])
		for range 10 {
			bob.wakeCold(1500 * time.Millisecond)
		}
		if len(bob.log) < len(backlog) {
			t.Errorf("%s, and Bob has %d messages", name, len(bob.log))
		}
	}
}

func TestAThinLineCostsOneChangeOfKeeper(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	give(bob.chain(200, 2000), w.keepers...)
	bob.downlink = 12_000
	changes, last := -1, bob.client.reader.Source()
	for ended := bob.look(); !w.run(trip, ended); {
		if source := bob.client.reader.Source(); source != last && source.Addr.IsValid() {
			changes, last = changes+1, source
		}
	}
	if changes > 1 {
		t.Errorf("it has changed its keeper %d times", changes)
	}
}

func TestALongMessagePassesAKeeperThatIsSilentOrCrawls(t *testing.T) {
	for name, fault := range map[string]func(*node){
		"it is silent": func(k *node) { k.ignore(kindDeposit) },
		"it crawls":    func(k *node) { k.downlink = 2000 },
	} {
		for seat := range 3 {
			w := newWorld(t, 1)
			ann := w.phone()
			fault(w.keepers[seat])
			ann.write(1, 40_000)
			w.within(100, name, ann.allKept)
		}
	}
}

func TestALongMessageLeavesAThinLineOnlyOnceAtATime(t *testing.T) {
	w := newWorld(t, 1)
	ann := w.phone()
	ann.uplink = 8000
	message := ann.write(1, 60_000)[0]
	w.run(time.Minute, func() bool {
		return w.keepers[0].Has(message.ID) || w.keepers[1].Has(message.ID) || w.keepers[2].Has(message.ID)
	})
	if took := w.now.Sub(0); took > 10*time.Second {
		t.Errorf("the first keeper has it after %v, and the line needs 7.5 s", took)
	}
}

func TestShortWakesAddUpOnALineWhoseQueueHoldsOnePacket(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	backlog := bob.chain(500, 100)
	give(backlog, w.keepers...)
	bob.downlink = 8000
	for range 20 { // the line could carry it in eight
		bob.wakeCold(2 * time.Second)
	}
	if len(bob.log) < len(backlog) {
		t.Errorf("Bob has %d messages", len(bob.log))
	}
}
