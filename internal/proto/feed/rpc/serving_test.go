package rpc

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

// The helper's own packets would wait in that queue too. The other helpers' lines are empty, so the reader's window does not shrink.
func TestAHelperKeepsTheQueueOfAThinUplinkShort(t *testing.T) {
	w := newWorld(t, 1)
	helpers := w.rush(3, time.Minute)
	for _, h := range helpers {
		h.spare.Rate = 100e3
	}
	helpers[0].spare.Rate, helpers[0].uplink = 900e3, 60e3
	ended, long, samples := w.phone().look(), 0, 0
	for w.run(3*time.Second, nil); !ended(); samples++ {
		if w.run(trip/10, nil); helpers[0].sentAt.Sub(w.now)-trip/2 > 100*time.Millisecond {
			long++
		}
	}
	if samples < 200 || long > samples/6 || helpers[0].bytes < 150e3 {
		t.Errorf("the queue was long in %d of %d samples, and the helper sent %d bytes", long, samples, helpers[0].bytes)
	}
}

func TestAPhoneHelpsWhileItIsBehind(t *testing.T) {
	w := newWorld(t, 1)
	first := w.rush(1, time.Hour)[0]
	ann := w.phone()
	ann.spare = first.spare
	annEnded := ann.look()
	w.run(time.Minute, func() bool { return ann.logged > backlogBytes/2 })
	first.dead = true
	bob := w.phone()
	bob.look()
	if w.run(10*time.Second, nil); annEnded() || bob.logged < backlogBytes/3 {
		t.Errorf("Ann has %d bytes, and Bob %d", ann.logged, bob.logged)
	}
}

func TestARequestForHelpersWaitsForTheNextOffer(t *testing.T) {
	w := newWorld(t, 1)
	helper, bob := w.rush(1, time.Hour)[0], w.sleeper(nil)
	var got [][]fleet.Keeper
	refer := func() {
		bob.client.call(w.now, helper.client.offerSeat, kindRefer, referRequest{count: 1}.append(nil), func(_ mono.Time, _ standing, rest *wire.Reader) {
			got = append(got, readParties(rest))
		})
	}
	refer()
	w.within(2, "the first request", func() bool { return len(got) == 1 })
	refer()
	w.within(7, "the second request", func() bool { return len(got) == 2 })
	if len(got[0]) != 1 || !slices.Equal(got[0], got[1]) {
		t.Errorf("Bob was given %v", got)
	}
}

// recordHolder is a member of an owned channel, which has no record that it would show or ask for.
type recordHolder struct{ *node }

type someRecords struct{ RecordSync }

func (recordHolder) RecordSync() RecordSync { return someRecords{} }

func (someRecords) Digest() uint64       { return 1 }
func (someRecords) Credentials() []byte  { return nil }
func (someRecords) Pressing() bool       { return false }
func (someRecords) Question(bool) []byte { return nil }

func (someRecords) LongLacking([]byte) []record.ID { return nil }
func (someRecords) Sequel([]byte) []byte           { return nil }
func (someRecords) Answer([]byte) []byte           { return nil }

func (someRecords) TakeAnswer(mono.Time, []byte) (brought, whole bool, digest uint64) {
	return false, true, 1
}

func TestAPhoneServesAnOwnedChannelOnlyWhileItsRecordsAreFresh(t *testing.T) {
	for _, staleAfter := range []time.Duration{0, 25 * trip, time.Minute} {
		w := newWorld(t, 1)
		backlog := w.keepers[0].chain(backlogBytes/2000, 1860)
		h := w.add()
		h.spare = Spare{Rate: 500e3, Informed: true}
		h.client = New(Config{Secret: secret, Self: wire.KeyOf(h.private), Sessions: h.endpoint, Intake: &h.intake, Touch: func() {}}, recordHolder{h}, w.list)
		h.client.Wake(w.now)
		h.client.wanted = false
		give(backlog, w.nodes...)
		w.run(time.Second, nil)
		w.swamp(time.Hour)
		bob := w.phone()
		ended := bob.look()
		w.run(staleAfter, nil)
		h.spare.Informed = false
		w.run(2*trip, nil)
		logged := bob.logged
		if w.run(time.Minute, nil); bob.logged > logged || (logged > 0) != (staleAfter > 0) || ended() != (staleAfter == time.Minute) {
			t.Errorf("with records that go stale after %v, Bob had %d bytes and then %d", staleAfter, logged, bob.logged)
		}
	}
}
