package httpapi_test

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/mobile"
)

// Each benchmark does the same jobs through Go, HTTP and package mobile, on one real folder.

// ways holds one member, as each of the three sees it. Only one of node and phone is open at a time.
type ways struct {
	*Member
	client
	phone   *mobile.Node
	channel *mobile.Channel
}

// job is one task, done in each of the three ways.
type job struct {
	name               string
	inGo, http, mobile func()
}

func (w *ways) run(b *testing.B, jobs []job) {
	bench := func(name string, do func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do()
			}
		})
	}
	w.client = serve(b, w.Node)
	for _, j := range jobs {
		bench(j.name+"/go", j.inGo)
		bench(j.name+"/http", j.http)
	}
	w.Stop()
	w.phone = Must(mobile.Open(w.Dir, Loopback))
	defer w.phone.Close()
	w.channel = Must(w.phone.Channel(w.ID().String()))
	for _, j := range jobs {
		bench(j.name+"/mobile", j.mobile)
	}
}

// fetch returns the reply to a request, unchecked, since checking would be most of the time. A path with no
// "/v1" is in the channel.
func (w *ways) fetch(method, path, body string, key ...string) *http.Response {
	if !strings.HasPrefix(path, "/v1") {
		path = pathOf(w.Member) + path
	}
	r := Must(http.NewRequest(method, w.url+path, strings.NewReader(body)))
	r.Header.Set("Authorization", "Bearer "+testToken)
	r.Header["Idempotency-Key"] = key
	response := Must(http.DefaultClient.Do(r))
	if response.StatusCode >= http.StatusBadRequest {
		panic(string(Must(io.ReadAll(response.Body))))
	}
	return response
}

// call returns a function that makes a request, and takes all of its reply.
func (w *ways) call(method, path, body string, key ...string) func() {
	return func() {
		response := w.fetch(method, path, body, key...)
		Must(io.Copy(io.Discard, response.Body))
		Check(response.Body.Close())
	}
}

// stream returns a function that takes count messages from a stream.
func (w *ways) stream(method, path string, count int) func() {
	return func() {
		response := w.fetch(method, path, "")
		lines := bufio.NewReaderSize(response.Body, 2*skein.MaxPayload)
		for got := 0; got < count; {
			if bytes.HasPrefix(Must(lines.ReadSlice('\n')), []byte("data: ")) {
				got++
			}
		}
		Check(response.Body.Close())
	}
}

// take reads count messages in batches.
func take(count int, batches func(func([]skein.Message, error) bool)) {
	for batch, err := range batches {
		if Check(err); count <= len(batch) {
			return
		}
		count -= len(batch)
	}
}

// visit gets each message of a page, as an app would.
func visit(page *mobile.Page, err error) {
	Check(err)
	for i := range page.Len() {
		page.Get(i)
	}
}

// counter is a listener of one channel that waits for a number of messages.
type counter struct {
	left int
	done chan struct{}
}

func (c *counter) OnMessages(page *mobile.Page) error {
	visit(page, nil)
	if c.left -= page.Len(); c.left == 0 {
		close(c.done)
	}
	return nil
}
func (*counter) OnStatus(string) error               { return nil }
func (*counter) OnEphemeral(*mobile.Ephemeral) error { return nil }
func (*counter) OnEnd(message string) error          { panic(message) }

// nodeCounter is a counter for all channels.
type nodeCounter struct{ *counter }

func (nodeCounter) OnChannelError(_, message, _ string) error { panic(message) }

func listen(count int, follow func(*counter) (*mobile.Subscription, error)) {
	c := &counter{count, make(chan struct{})}
	defer Must(follow(c)).Cancel()
	<-c.done
}

func BenchmarkSend(b *testing.B) {
	for _, size := range []int{100, skein.MaxPayload / 10, skein.MaxPayload} {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
			w, payload, sent := &ways{Member: Found(b)}, strings.Repeat("x", size), 0
			// The channel is renewed every hundred messages, so that its outbox never fills.
			full := func() bool { sent++; return sent%100 == 0 }
			renew := func(renewing bool) {
				if renewing && full() {
					Check(w.Node.Discard(w.ID()))
					w.Channel = Must(w.Node.Join(skein.NewInvite("next")))
				}
			}
			sending := func(name string, key func() string, renewing bool) job {
				return job{
					name,
					func() { renew(renewing); Must(w.Submit(b.Context(), key(), []byte(payload))) },
					func() { renew(renewing); w.call("POST", "/messages", payload, key())() },
					func() {
						if renewing && full() {
							Check(w.phone.Discard(w.channel.ID()))
							w.channel = Must(w.phone.Join(skein.NewInvite("next").String(), false))
						}
						Must(w.channel.Submit(key(), []byte(payload), ""))
					},
				}
			}
			w.run(b, []job{
				sending("send", func() string { return "" }, true), sending("keyed", rand.Text, true),
				sending("retry", func() string { return "the same" }, false),
			})
		})
	}
}

func BenchmarkHistory(b *testing.B) {
	for _, history := range []struct{ count, size int }{{1_000, 100}, {18_000, 100}, {180_000, 100}, {1_000, skein.MaxPayload}} {
		b.Run(fmt.Sprintf("%dx%dB", history.count, history.size), func(b *testing.B) {
			w, count, backup := &ways{Member: WithHistory(b, history.count, history.size)}, history.count, filepath.Join(b.TempDir(), "tar")
			middle := w.Hear(count / 2)[count/2-1]
			id, position := middle.ID.String(), middle.Position.String()
			toFile := func(write func(io.Writer) error) func() {
				return func() {
					file := Must(os.Create(backup))
					Check(errors.Join(write(file), file.Sync(), file.Close(), os.Remove(backup)))
				}
			}
			w.run(b, []job{
				{"all", func() { take(count, w.Batches(b.Context(), skein.Position{})) }, w.stream("GET", "/stream", count),
					func() {
						listen(count, func(c *counter) (*mobile.Subscription, error) { return w.channel.Follow("", c) })
					}},
				{"after", func() { Must(w.After(middle.Position, 100)) }, w.call("GET", "/messages?after="+position, ""),
					func() { visit(w.channel.After(position, 100)) }},
				{"before", func() { Must(w.Before(middle.Position, 100)) }, w.call("GET", "/messages?before="+position, ""),
					func() { visit(w.channel.Before(position, 100)) }},
				{"latest", func() { Must(w.Latest(100)) }, w.call("GET", "/messages?before=end", ""), func() { visit(w.channel.Latest(100)) }},
				{"message", func() { Must(w.Message(middle.ID)) }, w.call("GET", "/messages/"+id, ""), func() { Must(w.channel.Message(id)) }},
				{"status", func() { w.Status() }, w.call("GET", "", ""), func() { w.channel.Status() }},
				{"backup", toFile(func(file io.Writer) error { return w.Node.Backup(b.Context(), file) }),
					toFile(func(file io.Writer) error {
						response := w.fetch("GET", "/v1/node/backup", "")
						_, err := io.Copy(file, response.Body)
						return errors.Join(err, response.Body.Close())
					}),
					func() { Check(errors.Join(w.phone.Backup(backup), os.Remove(backup))) }},
			})
		})
	}
}

// BenchmarkRepeats reads keyed messages, of which one in a hundred is a second try of the one fifty before it.
func BenchmarkRepeats(b *testing.B) {
	for _, history := range []struct{ count, size int }{{1_000, 100}, {180_000, 100}, {1_000, skein.MaxPayload - 100}} {
		b.Run(fmt.Sprintf("%dx%dB", history.count, history.size), func(b *testing.B) {
			count, payload := history.count, make([]byte, history.size)
			w := &ways{Member: WithDrafts(b, count, min(15, skein.MaxPayload/history.size), func(i int) wire.Draft {
				if i%100 == 99 {
					i -= 50
				}
				draft := wire.Draft{Payload: payload}
				binary.BigEndian.PutUint64(draft.Tag[:], uint64(i+1))
				return draft
			})}
			all := w.Hear(count)
			for i, m := range all {
				if m.Repeat != (i%100 == 99) {
					b.Fatalf("message %d has Repeat %t", i, m.Repeat)
				}
			}
			middle := all[count/2-1]
			id, position := middle.ID.String(), middle.Position.String()
			w.run(b, []job{
				{"all", func() { take(count, w.Batches(b.Context(), skein.Position{})) }, w.stream("GET", "/stream", count),
					func() {
						listen(count, func(c *counter) (*mobile.Subscription, error) { return w.channel.Follow("", c) })
					}},
				{"after", func() { Must(w.After(middle.Position, 100)) }, w.call("GET", "/messages?after="+position, ""),
					func() { visit(w.channel.After(position, 100)) }},
				{"message", func() { Must(w.Message(middle.ID)) }, w.call("GET", "/messages/"+id, ""), func() { Must(w.channel.Message(id)) }},
			})
		})
	}
}

func BenchmarkOutbox(b *testing.B) {
	for _, count := range []int{100, 1_000, 10_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			w := &ways{Member: Found(b)}
			inParallel(count, func(int) { w.Say("unconfirmed") })
			middle := w.Outbox(skein.ID{}, count/2)[count/2-1].ID
			w.run(b, []job{{
				"page", func() { w.Outbox(middle, 50) }, w.call("GET", "/outbox?limit=50&after="+middle.String(), ""),
				func() { visit(w.channel.Outbox(middle.String(), 50)) },
			}})
		})
	}
}

// inParallel lets count calls share their syncs.
func inParallel(count int, do func(int)) {
	var calls sync.WaitGroup
	for i := range count {
		calls.Go(func() { do(i) })
	}
	calls.Wait()
}

func BenchmarkChannels(b *testing.B) {
	for _, count := range []int{20, 200, 2_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			w := &ways{Member: Found(b)}
			for range count - 1 {
				Must(w.Node.Create("one of many"))
			}
			all := w.Node.Channels()
			inParallel(count, func(i int) { Must(all[i].Send(b.Context(), "", []byte("hello"))) })
			take(count, w.Node.Batches(b.Context(), nil))
			other := skein.NewInvite("other")
			both := func(first, second func()) func() { return func() { first(); second() } }
			w.run(b, []job{
				{"list", func() {
					for _, c := range w.Node.Channels() {
						c.Status()
					}
				}, w.call("GET", "/v1/channels", ""), func() {
					for list, i := w.phone.Channels(), 0; i < list.Len(); i++ {
						list.Get(i).Status()
					}
				}},
				{"node", func() { w.Node.Status() }, w.call("GET", "/v1/node", ""), func() { w.phone.Status() }},
				{"all", func() { take(count, w.Node.Batches(b.Context(), nil)) }, w.stream("POST", "/v1/stream", count), func() {
					listen(count, func(c *counter) (*mobile.Subscription, error) { return w.phone.Follow("{}", nodeCounter{c}) })
				}},
				{"invite", func() { _ = w.Invite().String() }, w.call("GET", "/invite", ""), func() { Must(w.channel.InviteText()) }},
				{"join+leave", func() { Check(Must(w.Node.Join(other)).Leave()) },
					both(w.call("POST", "/v1/join", fmt.Sprintf(`{"invite": "%v"}`, other)), w.call("DELETE", fmt.Sprint("/v1/channels/", other.Channel()), "")),
					func() { Check(Must(w.phone.Join(other.String(), false)).Leave()) }},
				{"pause+resume", func() { Check(errors.Join(w.Pause(), w.Resume())) }, both(w.call("POST", "/pause", ""), w.call("POST", "/resume", "")),
					func() { Check(errors.Join(w.channel.Pause(), w.channel.Resume())) }},
				{"sleep+wake-one", func() { w.Node.Sleep(); Check(w.Wake()) }, both(w.call("POST", "/v1/node/sleep", ""), w.call("POST", "/wake", "")),
					func() { w.phone.Sleep(); Check(w.channel.Wake()) }},
				{"sleep+wake", func() { w.Node.Sleep(); w.Node.Wake() }, both(w.call("POST", "/v1/node/sleep", ""), w.call("POST", "/v1/node/wake", "")),
					func() { w.phone.Sleep(); w.phone.Wake() }},
			})
		})
	}
}

func BenchmarkWithANeighbour(b *testing.B) {
	w := &ways{Member: Join(b, Found(b).Invite())}
	w.run(b, []job{
		{"sync", func() { Check(w.Sync(b.Context())) }, w.call("POST", "/sync", ""), func() { Check(w.channel.Sync(30_000)) }},
		{"give-up", func() { Check(w.GiveUp()) }, w.call("POST", "/give-up", ""), func() { Check(w.channel.GiveUp()) }},
	})
}
