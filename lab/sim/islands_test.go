package sim

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

func TestMembersThatHaveMetDoNotStayApartWhenMostOthersGoOffline(t *testing.T) {
	t.Parallel()
	const members, staying = 30, 7
	for seed := range int64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{phones: members, seed: seed, noIntroducer: true})
			people := s.gather(members)
			type meeting struct {
				*person
				with wire.Key
			}
			met := map[meeting]bool{}
			for step := range 600 {
				if step < 100 {
					people[step%members].say("news")
				}
				s.wait(100 * time.Millisecond)
				for _, p := range people {
					for _, n := range p.status().Neighbours {
						met[meeting{p, n.Key}] = true
					}
				}
			}
			s.wait(10 * time.Minute)
			s.rng.Shuffle(members, func(i, j int) { people[i], people[j] = people[j], people[i] })
			for _, p := range people[staying:] {
				p.kill()
			}
			s.wait(2 * time.Minute)
			for _, author := range people[:staying] {
				id := author.say("who is there?")
				for _, reader := range people[:staying] {
					if met[meeting{reader, author.node.Key()}] {
						reader.hears(5*time.Minute, id)
					}
				}
			}
		})
	}
}
