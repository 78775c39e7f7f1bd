package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

func TestWakingInManyQuietChannelsIsCheap(t *testing.T) {
	t.Parallel()
	const channels, mostPackets, mostBytes = 30, 296, 34_500
	for _, set := range []setting{{noLoss: true}, {noLoss: true, noIntroducer: true}, {}} {
		s := newStory(t, set)
		people := s.gather(3)
		for _, p := range people {
			p.do(func() {
				for i := range byte(channels - 1) {
					invite := p.invite
					invite.Secret = wire.Secret{2, i}
					_, err := p.join(invite)
					s.expect(err == nil, "joining works: %v", err)
				}
			})
		}
		ann := people[0]
		synced := func() bool {
			return !slices.ContainsFunc(ann.node.Channels(), func(c *engine.Channel) bool { return !c.Status().Synced || len(c.Status().Neighbours) < 2 })
		}
		s.wait(5 * time.Minute)
		ann.do(func() { ann.node.Sleep(ann.clock) })
		s.wait(5 * time.Minute)

		packets := func() (count uint64) {
			for _, h := range s.world.hosts {
				count += h.packets
			}
			return count
		}
		packetsBefore, bytesBefore := packets(), s.uploaded()
		ann.do(func() { ann.node.Wake(ann.clock) })
		took := s.within(10*time.Second, "every channel is up to date", synced)
		s.wait(10*time.Second - took)
		sent, bytes := packets()-packetsBefore, s.uploaded()-bytesBefore
		t.Logf("%+v: %v, %d packets, %d bytes", set, took, sent, bytes)
		s.expect(sent <= mostPackets && bytes <= mostBytes, "all together sent little: %d packets, %d bytes", sent, bytes)
	}
}
