package httpapi_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// Each benchmark does one job through Go and through HTTP, on a real folder.

// fetch returns the reply to a request, unchecked, since checking would be most of the time.
func (c client) fetch(line, body string) *http.Response {
	return Must(http.DefaultClient.Do(c.request(line, body)))
}

func drain(response *http.Response) {
	Must(io.Copy(io.Discard, response.Body))
	if Check(response.Body.Close()); response.StatusCode != http.StatusOK {
		panic(response.Status)
	}
}

func BenchmarkSend(b *testing.B) {
	for _, size := range []int{100, skein.MaxPayload} {
		payload := strings.Repeat("x", size)
		for _, via := range []string{"go", "http"} {
			b.Run(fmt.Sprint(size, "B/", via), func(b *testing.B) {
				node := Open(b, b.TempDir(), skein.Options{})
				c, m := serve(b, node), &Member{}
				for sent := 0; b.Loop(); sent++ {
					if sent%burst(size) == 0 { // a new channel, so that no limit is reached
						b.StopTimer()
						if m.Channel != nil {
							Check(node.Discard(m.ID()))
						}
						m.Channel = Must(node.Create("bench"))
						Must(m.Send(b.Context(), "", nil))
						b.StartTimer()
					}
					if via == "go" {
						Must(m.Send(b.Context(), "", []byte(payload)))
					} else {
						drain(c.fetch("POST "+pathOf(m)+"/messages", payload))
					}
				}
			})
		}
	}
}

// burst is how many messages of a size an author may send at once.
func burst(size int) int { return min(100, (1<<20)/size) }

func BenchmarkRead(b *testing.B) {
	for _, history := range []struct{ count, size int }{{1_000, 100}, {180_000, 100}, {1_000, skein.MaxPayload}} {
		b.Run(fmt.Sprintf("%dx%dB", history.count, history.size), func(b *testing.B) {
			m := WithHistory(b, history.count, history.size)
			c := serve(b, m.Node)
			run := func(name string, count int, read func()) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						read()
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/message")
				})
			}
			var middle skein.Position
			run("all/go", history.count, func() {
				for message, err := range m.Messages(b.Context(), skein.Position{}) {
					Check(err)
					if index := int(message.Position.Index); index == history.count/2 {
						middle = message.Position
					} else if index == history.count {
						break
					}
				}
			})
			run("all/http", history.count, func() {
				response := c.fetch("GET "+pathOf(m)+"/stream", "")
				lines := bufio.NewReaderSize(response.Body, 2*skein.MaxPayload)
				for got := 0; got < history.count; {
					if bytes.HasPrefix(Must(lines.ReadSlice('\n')), []byte("data: ")) {
						got++
					}
				}
				Check(response.Body.Close())
			})
			run("page/go", 100, func() { Must(m.Before(middle, 100)) })
			run("page/http", 100, func() { drain(c.fetch("GET "+pathOf(m)+"/messages?before="+middle.String(), "")) })
		})
	}
}
