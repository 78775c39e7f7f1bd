package mobile_test

import (
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/mobile"
)

// countdown is a listener that takes so many messages.
type countdown struct {
	mobile.Listener
	left int
	done chan struct{}
}

func (c *countdown) OnStatus(string) error { return nil }

func (c *countdown) OnMessages(page *mobile.Page) error {
	for i := range page.Len() {
		if c.left -= min(len(page.Get(i).Payload), 1); c.left == 0 {
			close(c.done)
		}
	}
	return nil
}

// BenchmarkCatchUp fetches and reads ten minutes of the busiest channel, from one holder in the same process.
func BenchmarkCatchUp(b *testing.B) {
	const messages = 180_000
	invite := nodetest.WithHistory(b, messages, 100).Invite()
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			node, read := nodetest.Open(b, b.TempDir(), skein.Options{}), 0
			for batch, err := range nodetest.Must(node.Join(invite)).Batches(b.Context(), skein.Position{}) {
				if read += len(nodetest.Must(batch, err)); read == messages {
					break
				}
			}
			nodetest.Check(node.Close())
		}
	})
	b.Run("mobile", func(b *testing.B) {
		for b.Loop() {
			node, app := nodetest.Must(mobile.Open(b.TempDir(), "127.0.0.1:0")), &countdown{left: messages, done: make(chan struct{})}
			following := nodetest.Must(nodetest.Must(node.Join(invite.String(), false)).Follow("", app))
			<-app.done
			following.Cancel()
			nodetest.Check(node.Close())
		}
	})
}
