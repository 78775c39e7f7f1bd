package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// slowStart is a keeper that opens its channels on demand, with jobs that wait until the test runs them.
type slowStart struct {
	*node
	openings, others []offload.Job
}

func (n *node) startSlowly() *slowStart {
	s := &slowStart{node: n}
	n.configure = func(config *engine.Config) {
		config.OnDemand, config.Offload = true, func(job offload.Job) {
			if job.Waits {
				s.openings = append(s.openings, job)
			} else {
				s.others = append(s.others, job)
			}
		}
	}
	n.start()
	n.configure = nil
	return s
}

func (s *slowStart) finish(jobs *[]offload.Job, from int) {
	for len(*jobs) > from {
		job := (*jobs)[from]
		*jobs = slices.Delete(*jobs, from, from+1)
		job.Run()
		s.FinishJob(s.w.now, job)
	}
}

// run lets time pass, in which the openings from some place on end.
func (s *slowStart) run(d time.Duration, from int) {
	for range d / step {
		s.finish(&s.others, 0)
		s.finish(&s.openings, from)
		s.w.run(step)
	}
}

func (s *slowStart) counts(id wire.ChannelID) bool {
	_, view, refusal := s.keeper.Seat(id)
	return refusal == 0 && view != fleet.View{}
}

// crowded gives the keepers more channels than their first job takes, and returns the one that is opened last.
func (w *world) crowded() (last wire.ChannelID) {
	token := w.pass(fleet.Admission{Account: "app"}).Token
	for i := range 40 {
		ticket := fleet.Ticket{Secret: wire.Secret{byte(i), byte(i >> 8), 1}.With(wire.Sealed).Link(), Token: token}
		for _, k := range w.keepers {
			_ = k.keeper.AdmitTicket(ticket) // it says that the channel is opening
		}
		if id := ticket.Secret.Channel(); id.String() > last.String() {
			last = id
		}
	}
	w.run(time.Second)
	return last
}

func TestAKeeperServesAChannelThatIsAskedForBeforeItHasOpenedTheOthers(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	id := w.crowded()
	k := w.keepers[0].startSlowly()
	background := len(k.openings)
	if k.run(time.Second, background); k.Channel(id) != nil || k.counts(id) {
		t.Fatal("the channel is open before anybody has asked for it")
	}
	k.Tick(w.now) // as the client's call would, this hands out the job
	if k.run(step, background); !k.counts(id) {
		t.Error("it does not count at once")
	}
	if status := k.keeper.Status(w.now); status.Ready > 0 || status.Channels != 40 || len(k.Channels()) != 1 {
		t.Errorf("with %d channels open, it is ready in %d seats and has %d channels", len(k.Channels()), status.Ready, status.Channels)
	}
	if k.run(time.Second, 0); !k.ready() || len(k.Channels()) != 40 {
		t.Errorf("it has opened %d channels, or is not ready", len(k.Channels()))
	}
}

// The message is on the first two keepers. The second then goes back to an old disk, while the first has yet to open the channel.
func TestNoSiblingCountsOnWhatAKeeperHasYetToOpen(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	ann.keep("old news")
	w.run(time.Second)
	old := w.keepers[1].disk.Clone()
	w.keepers[2].Node = nil
	id := ann.keep("news")
	ann.phone.Node, w.keepers[1].disk = nil, old
	k := w.keepers[0].startSlowly()
	w.keepers[1].start()
	w.keepers[2].start()
	k.run(3*time.Second, len(k.openings))
	for _, sibling := range w.keepers[1:] {
		if _, view, _ := sibling.keeper.Seat(ann.ID()); view != (fleet.View{}) {
			t.Errorf("the keeper at %v counts without the message", sibling.addr)
		}
	}
	if k.run(3*time.Second, 0); w.holders(1, id) != fleet.Seats || !w.keepers[1].ready() {
		t.Errorf("%d keepers have the message, or one is not ready", w.holders(1, id))
	}
}

// The message is on the first two keepers. The first loses its log and the second its whole disk, so nobody may vouch for the channel.
func TestALossThatAKeeperFindsAfterItsStartCountsAsOneFoundBefore(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{".log", "channels/"} {
		w := newWorld(t)
		ann := w.attached(1)
		ann.keep("old news")
		w.run(time.Second)
		w.keepers[2].cutOff = true
		ann.keep("news")
		ann.phone.Node, w.keepers[2].cutOff = nil, false
		for _, name := range w.keepers[0].disk.Files() {
			if strings.Contains(name, lost) {
				must(0, must(w.keepers[0].disk.Create(name)).Append([]byte("garbage"), nil))
			}
		}
		w.keepers[1].wipe()
		k := w.keepers[0].startSlowly()
		k.run(time.Second, len(k.openings))
		for range 3 * time.Second / step {
			if k.run(step, 0); k.counts(ann.ID()) {
				t.Fatalf("after the loss of %s, the keeper counts without the message", lost)
			}
		}
	}
}

func TestAFullAccountGetsNoRoomFromARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	pass, ann := w.pass(fleet.Admission{Account: "app", Bytes: 42 * 32 << 10}), w.join(1)
	must(0, ann.attach(pass))
	ann.keep("old news")
	for i := 0; len(w.keepers[0].Channels()) < 42; i++ { // each counts as 32 KiB
		ticket := fleet.Ticket{Secret: wire.Secret{byte(i), byte(i >> 8), 1}.With(wire.Sealed).Link(), Token: pass.Token}
		if ticket.Secret.Channel().String() > ann.ID().String() { // the first job is to take only others
			continue
		}
		for _, k := range w.keepers {
			_ = k.keeper.AdmitTicket(ticket) // it says that the channel is opening
		}
		w.run(100 * time.Millisecond)
	}
	id := ann.send("one too many")
	if w.run(time.Second); w.holders(1, id) > 0 {
		t.Fatal("the account is not full")
	}
	k := w.keepers[0].startSlowly()
	ann.phone.Wake(w.now)
	if k.run(20*time.Second, len(k.openings)); k.Channel(ann.ID()) == nil || !k.counts(ann.ID()) {
		t.Fatal("the keeper does not serve the channel while it opens the others")
	}
	if k.run(3*time.Second, 0); w.holders(1, id) > 0 {
		t.Errorf("%d keepers have stored a message past the quota", w.holders(1, id))
	}
}

func TestAMessageUnderAQuotaIsKeptOnceAllChannelsAreCounted(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.join(1)
	must(0, ann.attach(w.pass(fleet.Admission{Account: "app", Bytes: 1 << 30})))
	w.crowded()
	k := w.keepers[0].startSlowly()
	background := len(k.openings)
	k.run(time.Second, background)
	w.keepers[1].cutOff = true
	id := ann.send("news")
	if k.run(5*time.Second, background); ann.FleetRefusal() != nil {
		t.Errorf("the author is told: %v", ann.FleetRefusal())
	}
	if k.run(5*time.Second, 0); !ann.Kept(id) {
		t.Error("the message is not kept")
	}
}
