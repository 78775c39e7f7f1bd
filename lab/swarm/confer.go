package swarm

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"kestrel.example/skein/lab/judge"
)

const (
	// branching is how many machines report to one. A thousand then make a tree of four levels, and
	// none merges more than nine sheets a round.
	branching = 8
	// redial is the pause between tries to reach a machine that may not be listening yet.
	redial = 200 * time.Millisecond
)

// branch is one round's sheets of a machine and of all below it in the tree.
type branch struct {
	// Sheets holds each machine's notes, without findings. Findings holds those, merged.
	Sheets   []*Sheet
	Findings []byte
}

// colleague is a connection to the machine above or to one below.
type colleague struct {
	net.Conn
	*gob.Encoder
	*gob.Decoder
}

// conference is one machine's part in judging over the network.
type conference struct {
	Slice
	above *colleague // nil on machine 0
	below []*colleague
}

// Confer goes through all rounds of judging with the other machines, which must call it too. Sheets are
// merged up a tree of TCP connections to Port, and the dossier goes back down. Machine 0 gets the
// complete dossier, and only its declarations count. The others get nil.
func Confer(ctx context.Context, s Slice, declared []Declaration) (*Dossier, error) {
	if err := s.checkIndex(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx) // closes the connections, so an error spreads to all machines
	defer cancel()
	c := &conference{Slice: s}
	d, err := new(Dossier), c.connect(ctx)
	for err == nil && !d.Complete() {
		var b branch
		if b, err = c.gather(d); err != nil {
			break
		}
		if c.above != nil {
			if err = c.above.Encode(b); d.Round() == judge.Rounds {
				return nil, err
			}
		}
		if err == nil {
			d, err = c.settle(d, b, declared)
		}
	}
	if err != nil {
		return nil, errors.Join(context.Cause(ctx), err)
	}
	return d, nil
}

func (c *conference) connect(ctx context.Context) error {
	listener, err := net.Listen("tcp4", netip.AddrPortFrom(c.listenIP(), c.Port).String())
	if err != nil {
		return err
	}
	defer listener.Close()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	greet := func(conn net.Conn) *colleague {
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		return &colleague{conn, gob.NewEncoder(conn), gob.NewDecoder(conn)}
	}
	for c.Index > 0 && c.above == nil {
		parent := (c.Index - 1) / branching
		conn, err := new(net.Dialer).DialContext(ctx, "tcp4", netip.AddrPortFrom(c.Hosts[parent], c.Port).String())
		if err == nil {
			c.above = greet(conn)
		} else if ctx.Err() != nil {
			return fmt.Errorf("reaching slice %d: %w", parent, err)
		} else {
			time.Sleep(redial)
		}
	}
	first := c.Index*branching + 1
	for last := min(first+branching, len(c.Hosts)) - 1; first+len(c.below) <= last; {
		conn, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("only %d of slices %d to %d have called: %w", len(c.below), first, last, err)
		}
		c.below = append(c.below, greet(conn))
	}
	return nil
}

// gather examines this machine's records, and merges in what the machines below have found.
func (c *conference) gather(d *Dossier) (branch, error) {
	own, err := Examine(c.Records, d)
	if err != nil {
		return branch{}, err
	}
	all, findings := branch{Sheets: []*Sheet{{Round: own.Round, Notes: own.Notes}}}, [][]byte{own.Findings}
	for _, other := range c.below {
		var b branch
		if err := other.Decode(&b); err != nil {
			return branch{}, fmt.Errorf("no sheet from %s: %w", other.RemoteAddr(), err)
		}
		all.Sheets, findings = append(all.Sheets, b.Sheets...), append(findings, b.Findings)
	}
	if d.Round() > 0 {
		all.Findings, err = judge.Merge(findings...)
	}
	return all, err
}

// settle returns the dossier for the next round, and passes it down. Machine 0 makes it from all.
func (c *conference) settle(d *Dossier, all branch, declared []Declaration) (*Dossier, error) {
	var packed []byte
	if c.above == nil {
		all.Sheets[0].Findings = all.Findings
		if err := d.Add(all.Sheets); err != nil || d.Complete() {
			return d, err
		}
		if d.Round() == 1 {
			if err := d.Declare(declared); err != nil {
				return nil, err
			}
		}
		var buffer bytes.Buffer
		if err := Write(&buffer, d); err != nil {
			return nil, err
		}
		packed = buffer.Bytes()
	} else if err := c.above.Decode(&packed); err != nil {
		return nil, fmt.Errorf("no dossier from %s: %w", c.above.RemoteAddr(), err)
	}
	for _, other := range c.below {
		if err := other.Encode(packed); err != nil {
			return nil, err
		}
	}
	next := new(Dossier)
	return next, Read(bytes.NewReader(packed), next)
}
