package mirror

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/feed"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

const testBudget = 1e6

// packer is the first seat of a large channel. It keeps its last guide and orders.
type packer struct {
	Origin
	service *Service
	mirrors []fleet.Keeper
	now     mono.Time
	guide   *rpc.Guide
	orders  orders
}

func (*packer) Top() uint64                       { return 0 }
func (*packer) TrimmedUnder() uint64              { return 0 }
func (*packer) Refusal(wire.Key) fleet.Refusal    { return 0 }
func (*packer) Packs() bool                       { return true }
func (*packer) Large() bool                       { return true }
func (*packer) Erasures() uint64                  { return 0 }
func (*packer) Erasing() bool                     { return false }
func (*packer) Redacted() ([]wire.PostID, uint64) { return nil, 0 }
func (*packer) Roles() *policy.State              { return nil }
func (*packer) Reads() *feed.Server               { return nil }

func (p *packer) Guide(_ mono.Time, guide *rpc.Guide, _ int, _ bool) []byte {
	p.guide = guide
	return nil
}

func newPacker(mirrors int) *packer {
	p := &packer{now: mono.Time(time.Hour)}
	list := fleet.Found([]fleet.Keeper{{Key: wire.Key{1}}, {Key: wire.Key{2}}, {Key: wire.Key{3}}})
	for i := range mirrors {
		p.mirrors = append(p.mirrors, fleet.Keeper{Key: wire.Key{4, byte(i)}})
	}
	list.Keepers = append(list.Keepers, p.mirrors...)
	p.service = New(Config{
		Self: list.Seats(wire.ChannelID{})[0].Key, Rand: rand.New(rand.NewPCG(1, 1)), Egress: &feed.Egress{Rate: testBudget},
		List: func() *fleet.List { return list }, Silent: func(mono.Time, wire.Key) bool { return false }, Origin: func(wire.ChannelID) Origin { return p },
	})
	return p
}

// run has all mirrors report for a while that followers take a share of their budgets.
func (p *packer) run(d time.Duration, ready bool, share float64) {
	for range d / reportEvery {
		p.now = p.now.Add(reportEvery)
		for _, k := range p.mirrors {
			taken := load{channel: share * testBudget, all: share * testBudget, following: share * testBudget, budget: testBudget}
			p.orders = p.service.takeReport(p.now, k.Key, report{started: true, ready: ready, load: taken}, true)
		}
		p.service.Tick(p.now)
	}
}

func TestTheFleetHasRoomOnlyWhileItsMirrorsServe(t *testing.T) {
	p := newPacker(10)
	if p.run(5*time.Second, true, 0.5); !p.guide.Room {
		t.Fatal("a fleet that is half idle has no room")
	}
	if p.run(2*time.Second, false, 0); p.guide.Room {
		t.Error("it has room while no mirror serves")
	}
	if p.run(5*time.Second, true, 0.5); !p.guide.Room {
		t.Error("it has no room once they serve again")
	}
}

func TestAMomentsLullMakesNoRoom(t *testing.T) {
	p := newPacker(10)
	p.run(5*time.Second, true, 0.9)
	if p.run(time.Second, true, 0.7); p.guide.Room {
		t.Error("the fleet has room")
	}
}

func TestAPackerThatHasJustStartedDoesNotDrawTheMirrors(t *testing.T) {
	p := newPacker(10)
	if p.run(time.Second, true, 0.5); p.orders.first {
		t.Error("it draws them before all have had time to report")
	}
	if p.run(wholeAfter, true, 0.5); !p.orders.first {
		t.Error("it never draws them")
	}
}

func TestTheGuideSparesMoreSeatsTheMoreMirrorsThereAre(t *testing.T) {
	for mirrors, seats := range map[int]int{sparingMirrors - 1: 3, sparingMirrors: 2, manyMirrors: 0} {
		p := newPacker(mirrors)
		p.run(time.Second, true, 0.5)
		if named := len(p.guide.Servers.Of(p.service.config.List())); named != mirrors+seats {
			t.Errorf("with %d mirrors the guide names %d keepers", mirrors, named)
		}
	}
}
