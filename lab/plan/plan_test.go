package plan

import (
	"bytes"
	"compress/flate"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/impair"
	"kestrel.example/skein/lab/scenario"
)

const second = mono.Time(time.Second)

func draw(t *testing.T, text string) *Plan {
	t.Helper()
	s, err := scenario.Parse([]byte("warmup = '0s'\nduration = '100s'\n" + text))
	if err != nil {
		t.Fatal(err)
	}
	return New(s)
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 0.06*want {
		t.Errorf("%s is %.4g, want %.4g", what, got, want)
	}
}

func TestPeople(t *testing.T) {
	p := draw(t, `participants = 1000
		network = {nat = 0.8, symmetric_nat = 0.25}
		channels = [{members = 600, rate = 0}, {members = 500, rate = 0}, {count = 2001, members = [4, 100], rate = 0}]`)
	kinds := map[impair.NATKind]int{}
	for phone := range p.Phones {
		kinds[p.Link(phone).NAT]++
		if p.ChannelsOf(phone)[0] > 1 {
			t.Errorf("phone %d was passed over while it had no channel", phone)
		}
	}
	if kinds[impair.Cone] != 550 || kinds[impair.Symmetric] != 250 {
		t.Error("NAT kinds:", kinds)
	}
	var sizes []int
	for _, c := range p.Channels[2:] {
		sizes = append(sizes, len(c.Members))
		if len(slices.Compact(slices.Sorted(slices.Values(c.Members)))) != len(c.Members) {
			t.Error("a phone is in a channel twice:", c.Members)
		}
	}
	slices.Sort(sizes)
	near(t, "median size", float64(sizes[1000]), 20)
}

func TestTraffic(t *testing.T) {
	p := draw(t, `participants = 4
		channels = [{members = 4, rate = 500, bursts = [{at = "10s", for = "20s", factor = 3}]}]`)
	s := p.NewSchedule()
	var sizes []int32
	var inBurst, replies float64
	opened := make([]float64, 4)
	for rank, phone := range p.Channels[0].Members {
		for _, slot := range s.Slots(int(phone)) {
			sizes = append(sizes, slot.Size)
			if slot.At >= 10*second && slot.At < 30*second {
				inBurst++
			}
			if slot.Reply {
				replies++
			} else {
				opened[rank]++
			}
		}
	}
	slices.Sort(sizes)
	near(t, "messages", float64(len(sizes)), 70_000)
	near(t, "messages in the burst", inBurst, 30_000)
	near(t, "replies", replies, 21_000)
	near(t, "first author over fourth", opened[0]/opened[3], 4)
	near(t, "median size", float64(sizes[len(sizes)/2]), 60)
	near(t, "p99 size", float64(sizes[len(sizes)*99/100]), 600)
}

const faulty = `participants = 40
	channels = [{members = 40, rate = 50}]
	faults = [
		{kind = "kill", at = "1s", until = "97s", every = "2s", for = ["2s", "30s"], count = 2},
		{kind = "join", at = "50s", share = 0.25},
		{kind = "pause", at = "0s", for = "20s", count = 1, who = "top-authors"},
		{kind = "kill", at = "60s", count = 2, who = "top-uploaders"},
		{kind = "vanish", at = "5s", count = 3, who = "introducers"},
	]`

func playOut(t *testing.T, p *Plan) *Schedule {
	s := p.NewSchedule()
	if at, ok := s.Pending(); !ok || at != 60*second {
		t.Fatal("the pending round is at", at)
	}
	top := s.TopUploaders(func(phone int) Load { return Load{Uploaded: uint64(phone)} })
	for phone := top[1]; phone < p.Phones; phone++ {
		if s.Down(phone, 60*second) == slices.Contains(top, phone) {
			t.Errorf("top uploaders are %v, which is wrong about %d", top, phone)
		}
	}
	s.Resolve(top)
	return s
}

func TestSchedule(t *testing.T) {
	p := draw(t, faulty)
	s := playOut(t, p)
	hits := make([]int, 5)
	for i, hit := range s.Hits {
		hits[hit.Fault]++
		if NewHistory(p.Nodes(), s.Hits[:i]).Down(hit.Node, hit.At) {
			t.Errorf("%+v hits a node that is down", hit)
		}
		if (hit.End > 100*second) != (hit.Kind == scenario.Vanish) || (hit.Node >= p.Phones) != (hit.Fault == 4) {
			t.Errorf("wrong end or node: %+v", hit)
		}
	}
	if !slices.Equal(hits, []int{98, 10, 1, 2, 3}) {
		t.Error("hits by fault:", hits)
	}
	given := 0
	for phone := range p.Phones {
		for _, slot := range s.Slots(phone) {
			if given++; !s.Running(phone, slot.At) {
				t.Errorf("phone %d is not running for %+v", phone, slot)
			}
		}
	}
	if given != p.Channels[0].Messages() {
		t.Errorf("%d of %d messages have an author", given, p.Channels[0].Messages())
	}
	if !reflect.DeepEqual(s, playOut(t, draw(t, faulty))) || reflect.DeepEqual(s.Hits, playOut(t, draw(t, "seed = 2\n"+faulty)).Hits) {
		t.Error("the schedule should follow from the seed")
	}
}

func TestPartitions(t *testing.T) {
	h := NewHistory(6, []Hit{
		{Node: 0, Kind: scenario.Partition, End: 10},
		{Node: 1, Kind: scenario.Partition, End: 10},
		{Node: 2, Kind: scenario.Partition, End: 10, Round: 1, OneWay: true},
		{Node: 3, Kind: scenario.Offline, End: 10, Round: 2},
	})
	open := [][2]int{{0, 1}, {1, 0}, {4, 2}, {5, 2}, {4, 5}, {5, 4}}
	for from := range 6 {
		for to := range 6 {
			if from != to && (h.Passes(from, to, 9) != slices.Contains(open, [2]int{from, to}) || !h.Passes(from, to, 10)) {
				t.Errorf("wrong from %d to %d", from, to)
			}
		}
	}
}

func TestAnyChangeToAPayloadShows(t *testing.T) {
	for size := MinPayload; size < 40; size++ {
		data := payload(1, 2, 3, 4, size)
		if len(data) != size || Identify(1, 2, data) != 3 {
			t.Fatalf("size %d: not recognised", size)
		}
		others := []Seq{Identify(1, 1, data), Identify(2, 2, data), Identify(1, 2, data[:size-1]), Identify(1, 2, append(data, 0))}
		for bit := range 8 * size {
			changed := slices.Clone(data)
			changed[bit/8] ^= 1 << (bit % 8)
			others = append(others, Identify(1, 2, changed))
		}
		if slices.Min(others) < 1000 {
			t.Errorf("size %d: a changed payload passes for message %d", size, slices.Min(others))
		}
	}
}

func TestPayloadsDoNotCompress(t *testing.T) {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression)
	size := 0
	for _, data := range draw(t, "participants = 2\nchannels = [{members = 2, rate = 0, backlog = 2000}]").Backlog(0) {
		n, _ := w.Write(data)
		size += n
	}
	if err := w.Close(); err != nil || size < 2000*MinPayload || packed.Len() < size {
		t.Errorf("%d bytes pack into %d: %v", size, packed.Len(), err)
	}
}

func TestAppRepliesOnReceipt(t *testing.T) {
	app := NewApp(1, 100)
	app.Add(Slot{Seq: 5, At: 10, Size: 20, Reply: true}, Slot{Seq: 6, At: 20, Size: 20},
		Slot{Seq: 9, At: 50, Size: 20, Reply: true}, Slot{Seq: 10, At: 60, Size: 20}, Slot{Seq: 12, At: 90, Size: 20, Reply: true})
	expect := func(now mono.Time, want ...Send) {
		t.Helper()
		var got []Send
		for send, ok := app.Due(now); ok; send, ok = app.Due(now) {
			got = append(got, send)
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("at %d it sends %v, want %v", now, got, want)
		}
	}
	get := func(now mono.Time, seq Seq) { app.Got(now, 0, payload(1, 0, seq, noParent, 20)) }
	expect(25, Send{0, 6, 20, payload(1, 0, 6, noParent, 20)})
	get(26, 6) // its own
	get(27, 3) // too old
	expect(28)
	if get(30, 4); app.Next() != 30 {
		t.Error("the reply is due at", app.Next())
	}
	expect(31, Send{0, 5, 30, payload(1, 0, 5, 4, 20)})
	expect(55)
	app.Restart(70)
	get(71, 8)
	get(100, 11) // the sending period is over
	expect(100)
}
