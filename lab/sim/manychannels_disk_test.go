package sim

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestNeighboursOfManyChannelsAreStoredAFewAtATimeAndOnlyWhenTheyChange(t *testing.T) {
	t.Parallel()
	const channels, mostInACommit = 30, 8
	s := newStory(t, setting{noLoss: true})
	laptop, phone := s.pair()
	written, most := 0, 0
	inCommit := map[any]int{}
	laptop.sabotage = func(op memdisk.Op, name string) error {
		if op == memdisk.OpCreate && strings.HasSuffix(name, ".neighbours.new") {
			inCommit[laptop.commit]++
			written, most = written+1, max(most, inCommit[laptop.commit])
		}
		return nil
	}
	for _, p := range []*person{laptop, phone} {
		p.do(func() {
			for i := range byte(channels - 1) {
				invite := p.invite
				invite.Secret = wire.Secret{2, i}
				_, err := p.join(invite)
				s.expect(err == nil, "joining works: %v", err)
			}
		})
	}
	s.wait(10 * time.Minute)
	s.expect(written >= channels-1, "each channel has stored its neighbours: %d writes", written)

	written = 0
	phone.do(func() { phone.node.Sleep(phone.clock) })
	s.wait(5 * time.Minute)
	phone.do(func() { phone.node.Wake(phone.clock) })
	s.wait(5 * time.Minute)
	s.expect(written == 0, "a nap changes nothing: %d writes", written)
	s.expect(most <= mostInACommit, "a commit writes few: %d", most)
}
