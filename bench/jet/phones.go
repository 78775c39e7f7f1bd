package jet

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"

	"kestrel.example/skein/lab/wakes"
)

// Phones is a wakes.Load. All channels are subjects of one stream, since a stream for each would need a Raft group for each.
type Phones struct {
	// OnlyFirst has all wakes go to the first server.
	OnlyFirst bool
	cluster   *Cluster
	// connected holds all the authors, also those that are busy.
	connected []jetstream.JetStream
	// written is true for each channel that has a message.
	written      []atomic.Bool
	authors      chan jetstream.JetStream
	wakes, sends atomic.Int64
}

// Attach makes the stream, and connects the authors.
func (c *Cluster) Attach(ctx context.Context, channels int) (*Phones, error) {
	p := &Phones{cluster: c, written: make([]atomic.Bool, channels), authors: make(chan jetstream.JetStream, wakes.Authors)}
	errs := make([]error, wakes.Authors)
	var all sync.WaitGroup
	for i := range errs {
		all.Go(func() { errs[i] = p.connect(ctx, i%replicas) })
	}
	if all.Wait(); len(p.authors) < wakes.Authors {
		return nil, errors.Join(errs...)
	}
	for range wakes.Authors {
		p.connected = append(p.connected, <-p.authors)
		p.authors <- p.connected[len(p.connected)-1]
	}
	author := p.connected[0]
	return p, retry(ctx, func(ctx context.Context) error { // until the servers have a leader
		_, err := author.CreateStream(ctx, jetstream.StreamConfig{Name: "chat", Subjects: []string{"c.*"}, Replicas: replicas, AllowDirect: true})
		return err
	})
}

func retry(ctx context.Context, try func(context.Context) error) (err error) {
	const tries = 20
	for range tries {
		if err = try(ctx); err == nil || ctx.Err() != nil {
			break
		}
		time.Sleep(time.Second)
	}
	return err
}

func (p *Phones) connect(ctx context.Context, server int) error {
	return retry(ctx, func(context.Context) error {
		c := p.cluster
		conn, err := nats.Connect(c.Addr(server).String(), nats.Token(c.token), nats.Secure(c.tls), nats.TLSHandshakeFirst(), nats.SetCustomDialer(p))
		if err != nil {
			return err
		}
		author, err := jetstream.New(conn)
		if err == nil {
			p.authors <- author
		}
		return err
	})
}

// Dial implements nats.CustomDialer.
func (p *Phones) Dial(network, address string) (conn net.Conn, err error) {
	err = p.cluster.AsPhone(func() error {
		conn, err = net.DialTimeout(network, address, 10*time.Second)
		return err
	})
	return conn, err
}

func subject(channel int) string { return "c." + strconv.Itoa(channel) }

// Send implements wakes.Load.
func (p *Phones) Send(ctx context.Context) error {
	author := <-p.authors
	defer func() { p.authors <- author }()
	return p.publish(ctx, author, wakes.Pick(len(p.written)))
}

// SendAtOnce is Send for a high rate: its author need not have had the answer for its last message.
func (p *Phones) SendAtOnce(ctx context.Context) error {
	return p.publish(ctx, p.connected[int(p.sends.Add(1))%len(p.connected)], wakes.Pick(len(p.written)))
}

// WriteToAll gives each channel a message.
func (p *Phones) WriteToAll(ctx context.Context) error {
	var all errgroup.Group
	all.SetLimit(len(p.connected))
	for channel := range p.written {
		all.Go(func() error { return p.publish(ctx, p.connected[channel%len(p.connected)], channel) })
	}
	return all.Wait()
}

func (p *Phones) publish(ctx context.Context, author jetstream.JetStream, channel int) error {
	_, err := author.Publish(ctx, subject(channel), wakes.Payload())
	if err == nil { // a replica may answer a moment before it has applied that
		time.AfterFunc(time.Second, func() { p.written[channel].Store(true) })
	}
	return err
}

// Wake asks one replica for the last message of each channel. It speaks the protocol itself, and sends the request with the
// end of the handshake. That takes three round trips, where the client library takes five.
func (p *Phones) Wake(ctx context.Context) error {
	owed := map[string]bool{}
	for range wakes.ChannelsOfAPhone {
		channel := wakes.Pick(len(p.written))
		owed[subject(channel)] = p.written[channel].Load()
	}
	request, err := json.Marshal(map[string][]string{"multi_last": slices.Collect(maps.Keys(owed))})
	if err != nil {
		return err
	}
	server := int(p.wakes.Add(1) % replicas)
	if p.OnlyFirst {
		server = 0
	}
	plain, err := p.Dial("tcp", p.cluster.Addr(server).String())
	if err != nil {
		return err
	}
	defer plain.Close()
	defer context.AfterFunc(ctx, func() { _ = plain.Close() })()
	conn := tls.Client(plain, p.cluster.tls)
	if _, err := fmt.Fprintf(conn, "CONNECT {\"verbose\":false,\"headers\":true,\"auth_token\":%q}\r\nSUB _INBOX.%[2]s 1\r\nPUB $JS.API.DIRECT.GET.chat _INBOX.%[2]s %d\r\n%s\r\n",
		p.cluster.token, rand.Text(), len(request), request); err != nil {
		return err
	}
	lines := bufio.NewScanner(conn)
	for lines.Scan() {
		if got, is := strings.CutPrefix(lines.Text(), "Nats-Subject: "); is {
			owed[got] = false
		} else if status, ends := strings.CutPrefix(lines.Text(), "NATS/1.0 "); ends {
			if slices.Contains(slices.Collect(maps.Values(owed)), true) {
				return fmt.Errorf("an answer with the status %q lacks a channel's last message", status)
			}
			return nil
		}
	}
	return errors.Join(errors.New("the connection ended before the answer"), lines.Err())
}
