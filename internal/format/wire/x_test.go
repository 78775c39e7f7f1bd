package wire

import (
	"crypto/ed25519"
	"fmt"
	"math/rand"
	"testing"
	"time"
)

func TestX(t *testing.T) {
	for _, c := range [][2]int{{1, 27}, {5, 27}, {50, 27}, {200, 27}, {3000, 27}} {
		var bs []*Bundle
		key := func(i int) ed25519.PrivateKey {
			s := make([]byte, 32)
			s[0], s[1] = byte(i), byte(i>>8)
			return ed25519.NewKeyFromSeed(s)
		}
		for range 60 {
			var ms []*Message
			for j := range c[1] {
				ms = append(ms, &NewSolo(ChannelID{}, key(rand.Intn(c[0])), Nonce{byte(j)}, nil, make([]byte, 100)).Messages[0])
			}
			bs = append(bs, NewPacked(ChannelID{}, key(0), nil, ms))
		}
		best := [2]time.Duration{time.Hour, time.Hour}
		for range 12 {
			for k, f := range []func(*Bundle) bool{Direct{}.Verify, verifyMerged} {
				s := time.Now()
				for _, b := range bs {
					if !f(b) {
						t.Fatal(k)
					}
				}
				best[k] = min(best[k], time.Since(s))
			}
		}
		fmt.Println(c, best[0]/60/27, best[1]/60/27)
	}
}
