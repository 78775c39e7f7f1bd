package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"golang.org/x/term"

	"kestrel.example/skein/internal/app/chat"
	"kestrel.example/skein/internal/app/page"
	"kestrel.example/skein/internal/app/view"
)

type statusCommand struct {
	clientFlags
	JSON bool `name:"json" help:"Print one JSON object instead of a table."`
}

type nodeStatus struct {
	view.Node
	Channels []view.Channel `json:"channels"`
}

func (c *statusCommand) Run(ctx context.Context) error {
	node, err := c.connect(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	var s nodeStatus
	for _, path := range []string{"/v1/node", "/v1/channels"} {
		if err := node.get(ctx, path, func(body io.Reader) error { return json.NewDecoder(body).Decode(&s) }); err != nil {
			return err
		}
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(s)
	}
	if term.IsTerminal(int(os.Stdout.Fd())) { // the pass stays out of logs
		return s.print(page.Link(node.url, node.pass))
	}
	return s.print(node.url)
}

func (s nodeStatus) print(url string) error {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "key\t%s\nlisten\t%s\n", s.Key, s.Listen)
	if s.Public != "" {
		fmt.Fprintf(w, "seen as\t%s (reachable by strangers: %t)\n", s.Public, s.Reachable)
	}
	for _, in := range s.Introducers {
		fmt.Fprintf(w, "introducer\t%s (%s)\n", chat.Printable(in.Name), in.State)
	}
	fmt.Fprintf(w, "way\t%s\n", chat.Printable(cmp.Or(s.Way.Summary(), "UDP")))
	if s.Metered || s.Asleep {
		fmt.Fprintf(w, "mode\tmetered: %t, asleep: %t\n", s.Metered, s.Asleep)
	}
	fmt.Fprintf(w, "disk\t%.1f MB\n", float64(s.DiskBytes)/1e6)
	if s.DiskError != "" {
		fmt.Fprintf(w, "disk error\t%s\n", chat.Printable(s.DiskError))
	}
	for _, c := range s.SetAside {
		fmt.Fprintf(w, "set aside\t%s (%s): %s\n", c.ID, chat.Printable(c.Name), chat.Printable(c.Reason))
	}
	for _, c := range s.Leaving {
		fmt.Fprintf(w, "leaving\t%s (%s): %s\n", c.ID, chat.Printable(c.Name), c.Summary())
	}
	fmt.Fprintf(w, "page\t%s\n\n", url)
	if len(s.Channels) == 0 {
		fmt.Fprintln(w, "in no channel")
		return w.Flush()
	}
	fmt.Fprintln(w, "CHANNEL\tNAME\tMESSAGES\tUNCONFIRMED\tNEIGHBOURS\tSTATE")
	for _, c := range s.Channels {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%d\t%s\n", c.ID, chat.Printable(c.Name), c.Messages, c.Outbox, len(c.Neighbours), chat.Printable(c.Summary()))
	}
	for _, c := range s.Channels {
		printDelays(w, c)
	}
	return w.Flush()
}

// printDelays shows what may make a channel's messages late.
func printDelays(w io.Writer, c view.Channel) {
	if c.Parked > 0 || len(c.Neighbours) > 0 {
		fmt.Fprintf(w, "\n%s (%s)\n", c.ID, chat.Printable(c.Name))
	}
	if c.Parked > 0 {
		fmt.Fprintf(w, "  parked\t%d, the oldest for %.1f s\n", c.Parked, float64(c.ParkedMs)/1000)
	}
	for _, n := range c.Neighbours {
		fmt.Fprintf(w, "  neighbour\t%s\n", n.Summary())
	}
}
